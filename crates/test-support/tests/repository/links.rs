//! Every relative link in the manual leads to an existing file and heading.

use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use crate::get_repository_root;

fn parse_markdown(text: &str) -> Parser<'_> {
    Parser::new_ext(text, Options::ENABLE_TABLES)
}

/// The fragments that GitHub derives from the headings, apart from those of repeated headings.
fn list_fragments(text: &str) -> Vec<String> {
    let (mut fragments, mut heading) = (Vec::new(), None::<String>);
    for event in parse_markdown(text) {
        match (event, &mut heading) {
            (Event::Start(Tag::Heading { .. }), _) => heading = Some(String::new()),
            (Event::Text(text) | Event::Code(text), Some(heading)) => {
                let text = text.to_lowercase().replace(' ', "-");
                heading
                    .extend(text.chars().filter(|it| it.is_alphanumeric() || "-_".contains(*it)));
            }
            (Event::End(TagEnd::Heading(_)), _) => fragments.extend(heading.take()),
            _ => {}
        }
    }
    fragments
}

fn is_link_valid(page: &Path, url: &str) -> bool {
    let (path, fragment) = url.split_once('#').unwrap_or((url, ""));
    let target = if path.is_empty() { page.to_owned() } else { page.with_file_name("").join(path) };
    let has_fragment = |text: String| list_fragments(&text).iter().any(|it| it == fragment);
    target.exists()
        && (fragment.is_empty() || std::fs::read_to_string(target).is_ok_and(has_fragment))
}

fn list_broken_links(page: &Path, text: &str) -> Vec<String> {
    let urls = parse_markdown(text).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url),
        _ => None,
    });
    urls.filter(|url| !url.contains("://") && !is_link_valid(page, url))
        .map(|url| format!("{}: {url}", page.display()))
        .collect()
}

fn list_pages(path: PathBuf) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => entries.flat_map(|entry| list_pages(entry.unwrap().path())).collect(),
        Err(_) => Vec::from_iter(path.extension().is_some_and(|it| it == "md").then_some(path)),
    }
}

#[test]
fn the_manual_has_no_broken_link() {
    let paths = ["README.md", "CHANGELOG.md", "docs", "deploy", "examples"];
    let pages = paths.map(|path| list_pages(get_repository_root().join(path))).concat();
    assert!(pages.len() > paths.len());
    let check_page =
        |page: &PathBuf| list_broken_links(page, &std::fs::read_to_string(page).unwrap());
    let broken_links: Vec<_> = pages.iter().flat_map(check_page).collect();
    assert!(broken_links.is_empty(), "{broken_links:#?}");
}

#[test]
fn a_missing_file_and_a_missing_heading_are_found() {
    let text = "| [a](README.md#limits) | [b](README.md#missing) | [c](missing.md) |\n|-|-|-|";
    assert_eq!(list_broken_links(&get_repository_root().join("page.md"), text).len(), 2);
}
