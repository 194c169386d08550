use std::ops::Range;

use nuvale_types::Position;

use super::{ListChecker, ListPart, ListWriter};

/// Each line is `{INDEX}`.
fn write_list(pages: &[Range<u64>]) -> Vec<String> {
    write_pages(ListWriter::default(), pages)
}

fn write_pages(mut writer: ListWriter, pages: &[Range<u64>]) -> Vec<String> {
    let mut text = Vec::new();
    for page in pages {
        let lines: String = page.clone().map(|index| format!("{{{index}}}\n")).collect();
        text.extend(writer.push_part(&ListPart { text: lines.into(), indexes: page.clone() }));
        assert!(!text.ends_with(b"}") && !text.ends_with(b"\n"));
    }
    text.extend(writer.finish());
    String::from_utf8(text).unwrap().lines().map(String::from).collect()
}

fn write_range(indexes: Range<u64>) -> Vec<String> {
    write_list(&[indexes])
}

fn list_errors(lines: &[String]) -> Vec<String> {
    let mut checker = ListChecker::default();
    for (line_number, line) in (1..).zip(lines) {
        let index = line.trim_matches([' ', '\t', '{', '}']).parse().unwrap();
        checker.record_line(line_number, line.as_bytes(), None, Some(index));
    }
    checker.into_errors().into_iter().map(|(_, error)| error.to_string()).collect()
}

fn select_lines(lines: &[String], mask: u32) -> Vec<String> {
    let selected = lines.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
    selected.map(|(_, line)| line.clone()).collect()
}

#[test]
fn markers_have_the_documented_bytes() {
    assert_eq!(write_list(&[]), [""; 0]);
    assert_eq!(write_range(7..8), [" \t {7 \t }"]);
    assert_eq!(write_range(7..10), [" \t {7}", "\t\t\t\t{8}", "\t \t\t {9 \t }"]);
    assert_eq!(write_list(&[0..1, 7..8]), [" \t {0}", "\t \t\t{7 \t }"]);
}

#[test]
fn only_the_whole_list_is_complete_among_selections_with_a_marker() {
    for pages in [[0..3, 3..4, 4..9], [0..1, 5..8, 300..305], [2..6, 7..11, 12..13]] {
        let lines = write_list(&pages);
        for mask in 0..1 << lines.len() {
            let selection = select_lines(&lines, mask);
            let is_complete = list_errors(&selection).is_empty();
            assert_eq!(is_complete, selection.is_empty() || selection == lines, "{selection:?}");
            let stripped = Vec::from_iter(selection.iter().map(|it| it.trim_start().to_owned()));
            assert_eq!(list_errors(&stripped), [""; 0]);
        }
    }
}

#[test]
fn a_list_without_its_first_and_last_line_is_incomplete() {
    let lines = write_range(0..5);
    assert_eq!(list_errors(&lines[1..4]).len(), 1);
}

/// As releases 0.5.0 to 0.7.0 wrote it.
fn write_list_without_counts(pages: &[Range<u64>]) -> Vec<String> {
    let mut lines = write_list(pages);
    lines[1..].iter_mut().for_each(|line| *line = line.trim_start().into());
    lines
}

#[test]
fn a_list_without_count_markers_may_have_gaps_and_needs_its_end() {
    for pages in [[0..3, 3..4, 4..9], [0..1, 5..8, 300..305], [2..6, 7..11, 12..13]] {
        let lines = write_list_without_counts(&pages);
        assert_eq!(list_errors(&lines), [""; 0]);
        for line_count in 1..lines.len() {
            let truncated = &lines[..line_count];
            assert!(!list_errors(truncated).is_empty(), "{truncated:?}");
            assert_eq!(list_errors(&[truncated, &lines].concat()), [""; 0]);
        }
    }
}

#[test]
fn an_end_without_a_count_marker_permits_only_the_gaps_of_its_own_list() {
    let lines = write_range(0..50);
    let later = write_list_without_counts(&[50..52, 60..62]);
    let errors = list_errors(&[&lines[..10], &lines[40..], &later].concat());
    assert!(matches!(&errors[..], [it] if it.contains("positions 10 to 39")), "{errors:?}");
    assert_eq!(list_errors(&[&lines[..10], &lines[40..49], &later].concat()).len(), 2);
    assert_eq!(list_errors(&[&lines[..10], &lines[40..], &later[1..]].concat()).len(), 1);
}

#[test]
fn a_trimmed_response_is_complete() {
    let mut lines = write_list(&[0..3, 8..10]);
    lines[0] = lines[0].trim_start().into();
    assert_eq!(list_errors(&[&lines[..], &lines[..]].concat()), [""; 0]);
    assert_eq!(list_errors(&lines[1..]).len(), 1);
}

#[test]
fn a_later_list_must_supply_the_whole_gap() {
    let lines = write_range(0..50);
    for (supplied, is_complete) in
        [(10..40, true), (0..50, true), (9..45, true), (10..39, false), (11..40, false)]
    {
        let file = [&lines[..10], &lines[40..], &write_range(supplied.clone())].concat();
        assert_eq!(list_errors(&file).is_empty(), is_complete, "{supplied:?}");
    }
}

#[test]
fn a_truncated_time_range_continues_from_its_last_index() {
    let lines = write_list(&[0..3, 8..10]);
    assert_eq!(list_errors(&[&lines[..3], &write_list(&[2..3, 8..10])].concat()), [""; 0]);
    assert_eq!(list_errors(&[&lines[..3], &write_range(8..10)].concat()).len(), 1);
}

#[test]
fn the_rest_of_another_list_completes_no_list_without_indexes() {
    let build_writers = [ListWriter::without_indexes, || ListWriter::for_inbox(Position(0))];
    for (build_writer, line_count) in build_writers.into_iter().flat_map(|it| [(it, 2), (it, 4)]) {
        let [first, second] = [0, 10]
            .map(|it| write_pages(build_writer(), std::slice::from_ref(&(it..it + line_count))));
        assert!(list_errors(&[&first[..], &second].concat()).is_empty());
        for index in 1..line_count as usize {
            assert_eq!(list_errors(&[&first[..index], &second[index..]].concat()).len(), 1);
        }
    }
}

#[test]
fn known_issue_the_rest_of_a_list_with_the_same_first_line_completes_no_list() {
    let [first, second] =
        [10, 20].map(|start| write_pages(ListWriter::without_indexes(), &[0..1, start..start + 3]));
    assert!(list_errors(&first).is_empty() && list_errors(&second).is_empty());
    let errors = list_errors(&[&first[..2], &second[2..]].concat());
    nuvale_test_support::expect_failure(!errors.is_empty());
}
