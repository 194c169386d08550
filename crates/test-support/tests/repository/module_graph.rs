//! Keeps the imports between each crate's modules free of cycles.

use std::collections::BTreeSet;
use std::path::Path;

use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;
use syn::{Item, UseTree};

use crate::get_repository_root;

/// A crate must leave this list with its last cycle.
const CRATES_WITH_CYCLES: &[&str] =
    &["audit", "bench", "cli", "consensus", "enclave", "flow", "gateway", "simulator", "storage"];

/// An importing module and the module beside it that it imports from, as full paths.
type Imports = BTreeSet<(String, String)>;

/// Adds the imports of `tree`, which follows `prefix` in a `use` item of `module`.
fn add_imports(imports: &mut Imports, module: &[String], prefix: &[String], tree: &UseTree) {
    let name = match tree {
        UseTree::Path(path) => {
            let start = if prefix.is_empty() { module } else { prefix };
            let prefix = match path.ident.to_string() {
                name if name == "self" => start.to_vec(),
                name if name == "super" => start[..start.len() - 1].to_vec(),
                name => [prefix, &[name]].concat(),
            };
            return add_imports(imports, module, &prefix, &path.tree);
        }
        UseTree::Group(group) => {
            return group.items.iter().for_each(|tree| add_imports(imports, module, prefix, tree));
        }
        UseTree::Name(name) => name.ident.to_string(),
        UseTree::Rename(rename) => rename.ident.to_string(),
        UseTree::Glob(_) => "*".to_owned(),
    };
    // The name is a vertex of the graph too, so that a re-export does not hide a cycle.
    let [from, to] = [module, prefix].map(|path| [path, std::slice::from_ref(&name)].concat());
    if let Some(depth) = from.iter().zip(&to).position(|(left, right)| left != right) {
        imports.insert((from[..=depth].join("::"), to[..=depth].join("::")));
    }
}

fn add_file(imports: &mut Imports, module: &[String], source: &str) {
    for item in syn::parse_file(source).unwrap().items {
        if let Item::Use(item) = item {
            add_imports(imports, module, &[], &item.tree);
        }
    }
}

fn add_directory(imports: &mut Imports, module: &[String], directory: &Path) {
    for entry in directory.read_dir().unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap();
        let child = [module, &[name.to_owned()]].concat();
        if path.is_dir() {
            add_directory(imports, &child, &path);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let module = if matches!(name, "lib" | "main" | "mod") { module } else { &child };
            add_file(imports, module, &std::fs::read_to_string(&path).unwrap());
        }
    }
}

fn find_cycles(imports: &Imports) -> Vec<Vec<&str>> {
    let edges = imports.iter().map(|(from, to)| (from.as_str(), to.as_str()));
    let mut components = tarjan_scc(&DiGraphMap::<_, ()>::from_edges(edges));
    components.retain(|modules| modules.len() > 1);
    components
}

#[test]
fn no_modules_import_each_other() {
    let crates = get_repository_root().join("crates").read_dir().unwrap();
    let mut failures = Vec::new();
    for directory in crates.map(|entry| entry.unwrap().path()) {
        let mut imports = Imports::new();
        add_directory(&mut imports, &["crate".to_owned()], &directory.join("src"));
        let (name, cycles) = (directory.file_name().unwrap(), find_cycles(&imports));
        assert!(name != "node" || imports.iter().any(|(from, _)| from == "crate::startup"));
        if cycles.is_empty() == CRATES_WITH_CYCLES.iter().any(|it| *it == name) {
            failures.push(format!("{name:?} has the cycles {cycles:?}"));
        }
    }
    assert!(failures.is_empty(), "unlike CRATES_WITH_CYCLES: {failures:#?}");
}

#[test]
fn a_cycle_through_a_child_and_a_re_export_is_found() {
    let mut imports = Imports::new();
    for (module, source) in [
        ("crate", "pub use self::left::Left;"),
        ("crate::left::child", "use super::super::right::{Right, build_right};"),
        ("crate::right", "use crate::Left;"),
    ] {
        add_file(&mut imports, &module.split("::").map(String::from).collect::<Vec<_>>(), source);
    }
    assert_eq!(find_cycles(&imports).len(), 1);
}
