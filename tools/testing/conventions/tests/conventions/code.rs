//! Which way dependencies point, and what the inner crates may not use.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use crate::{File, assert_none, files};

/// Each of the engine's libraries, and all the others that it may depend on. The binary may use any.
const LAYERS: [(&str, &[&str]); 18] = [
    ("model", &[]),
    ("expr", &["model"]),
    ("query", &["model", "expr"]),
    ("engine", &["model", "expr", "query"]),
    ("limits", &["model"]),
    ("lens", &["model", "query", "engine", "limits"]),
    ("collation", &["model"]),
    ("ports", &["model", "expr"]),
    ("sort", &[]),
    ("rows", &["model", "expr", "limits", "ports"]),
    ("serve", &["model", "query", "engine", "limits", "lens", "collation", "ports", "rows"]),
    ("store", &["model", "expr", "limits", "collation", "ports"]),
    ("ingest", &["model", "ports", "sort"]),
    ("log", &["model", "ports"]),
    ("jetstream", &["model", "ports", "log"]),
    ("postgres", &["model", "ports", "sort"]),
    ("cluster", &["model", "ports"]),
    ("http", &["model", "query", "limits", "ports", "serve"]),
];

/// They have no I/O, clock or runtime.
const CORE: [&str; 5] = ["model", "expr", "query", "engine", "lens"];
const RUNTIMES: [&str; 7] = ["tokio", "futures", "async", "hyper", "metrics", "tracing", "rand"];

/// What the simulation runs, and must be able to replay.
const SIMULATED: [&str; 6] = ["rows", "serve", "store", "ingest", "log", "cluster"];

fn dependencies(folder: &str) -> Vec<String> {
    let manifest: toml::Table = toml::from_str(&files(folder, "Cargo.toml")[0].text).unwrap();
    manifest["dependencies"].as_table().unwrap().keys().cloned().collect()
}

fn sources(crates: &[&str]) -> Vec<File> {
    crates.iter().flat_map(|name| files(&format!("crates/{name}/src"), ".rs")).collect()
}

/// Where a line of code passes the test, which is also given the line after it.
fn places(files: &[File], test: impl Fn(&str, &str) -> bool) -> Vec<String> {
    let mut found = Vec::new();
    for File { path, text } in files {
        let pairs = (1..).zip(text.lines().map(str::trim).zip(text.lines().map(str::trim).skip(1)));
        let breaches = pairs.filter(|(_, (line, next))| !line.starts_with("//") && test(line, next));
        found.extend(breaches.map(|(number, _)| format!("{}:{number}", path.display())));
    }
    found
}

#[test]
fn dependencies_point_one_way() {
    assert_eq!(files("crates", "Cargo.toml").len(), LAYERS.len() + 1, "give each new crate its layer");
    let breaches = LAYERS.into_iter().flat_map(|(name, allowed)| {
        let ours = dependencies(&format!("crates/{name}")).into_iter();
        ours.filter(|other| other.strip_prefix("sv-").is_some_and(|other| !allowed.contains(&other)))
            .map(move |other| format!("{name} depends on {other}"))
    });
    assert_none("roles know each other only through sv-ports", breaches);
}

#[test]
fn the_checker_shares_no_code_with_the_engine() {
    let ours = dependencies("tools/testing/checker").into_iter().filter(|name| name.starts_with("sv-"));
    assert_none("a bug that both shared would go unseen", ours);
}

#[test]
fn the_core_has_no_io_clock_or_runtime() {
    let libraries = CORE.into_iter().flat_map(|name| dependencies(&format!("crates/{name}")));
    let is_runtime = |library: &String| RUNTIMES.iter().any(|runtime| library.starts_with(runtime));
    assert_none("the core depends on no runtime", libraries.filter(is_runtime));

    // A `Duration` is only a number. `Instant` and `SystemTime` read the clock.
    let modules = [
        "Instant",
        "SystemTime",
        "Mutex",
        "RwLock",
        "std::fs",
        "std::net",
        "std::io",
        "std::thread",
        "std::env",
    ];
    let reaches_out = |line: &str, _: &str| modules.iter().any(|module| line.contains(module));
    assert_none("the core leaves the world to its callers", places(&sources(&CORE), reaches_out));
}

#[test]
fn the_roles_leave_no_order_to_chance() {
    let mut files = sources(&SIMULATED);
    files.retain(|file| !file.path.starts_with("crates/cluster/src/net"));
    let is_unbiased = |line: &str, next: &str| line.contains("select! {") && next != "biased;";
    assert_none("every select! starts with `biased;`", places(&files, is_unbiased));
    let is_tokios = |line: &str, _: &str| line.contains("tokio::sync::") && line.contains("watch");
    assert_none("use sv_ports::watch, since tokio's wakes at random", places(&files, is_tokios));
}

/// The names of the crate's top-level modules that a file imports.
fn imports(file: &File) -> impl Iterator<Item = &str> {
    let statements = file.text.split("crate::").skip(1);
    statements.flat_map(|rest| match rest.strip_prefix('{') {
        Some(list) => list.split('}').next().unwrap_or_default().split(',').map(str::trim).collect(),
        None => vec![rest.split(|it: char| !it.is_alphanumeric() && it != '_').next().unwrap_or_default()],
    })
}

#[test]
fn the_engine_and_its_driver_have_no_circles_of_imports() {
    for name in ["engine", "serve"] {
        let (files, mut modules) = (sources(&[name]), BTreeMap::<&str, BTreeSet<&str>>::new());
        for file in &files {
            let top = file.path.iter().nth(3).and_then(|it| it.to_str()).unwrap().trim_end_matches(".rs");
            modules.entry(top).or_default().extend(imports(file).filter(|other| *other != top));
        }
        // Anything that is not imported from its own module comes through `lib`, which imports every module.
        let known: BTreeSet<_> = modules.keys().copied().collect();
        let through_lib = modules.values().flatten().filter(|import| !known.contains(*import));
        assert_none("import each item from the module that defines it", through_lib.map(|it| it.to_string()));
        assert_no_circle(name, modules);
    }
}

fn assert_no_circle<Module: Ord + Clone + Display>(
    name: &str,
    mut modules: BTreeMap<Module, BTreeSet<Module>>,
) {
    while let Some(leaf) = modules.iter().find(|(_, imports)| imports.is_empty()).map(|it| it.0.clone()) {
        modules.remove(&leaf);
        modules.values_mut().for_each(|imports| _ = imports.remove(&leaf));
    }
    assert_none(
        "these modules are in a circle, or import one",
        modules.keys().map(|it| format!("{name}::{it}")),
    );
}

/// Its folders are large, so this looks at each file. One that imports through `lib` or a `mod.rs` is in a circle if
/// that imports it in turn.
#[test]
fn the_files_of_http_have_no_circles_of_imports_and_its_protocols_are_apart() {
    let module = |file: &File| {
        let path = file.path.strip_prefix("crates/http/src").unwrap().with_extension("");
        let path = format!("crate::{}", path.display()).replace('/', "::");
        path.trim_end_matches("::mod").trim_end_matches("::lib").to_owned()
    };
    let files = sources(&["http"]);
    let known = BTreeSet::from_iter(files.iter().map(module));
    let mut modules = BTreeMap::new();
    for file in &files {
        let own = module(file);
        let parent = own.rsplit_once("::").map_or("", |(parent, _)| parent);
        let used = file.text.lines().filter_map(|line| line.trim_start_matches("pub ").strip_prefix("use "));
        let imports = used.filter_map(|path| {
            let path = match own.as_str() {
                "crate" => format!("crate::{path}"),
                _ => path.replacen("super::", &format!("{parent}::"), 1).replacen(
                    "self::",
                    &format!("{own}::"),
                    1,
                ),
            };
            let holds =
                |it: &&String| path.strip_prefix(*it).is_some_and(|rest| rest.starts_with([':', ';']));
            known.iter().filter(holds).max_by_key(|it| it.len()).filter(|it| **it != own).cloned()
        });
        modules.insert(own.clone(), BTreeSet::from_iter(imports));
    }
    for (one, other) in [("crate::electric", "crate::channel"), ("crate::channel", "crate::electric")] {
        let knows = modules.iter().filter(|(own, _)| own.starts_with(one));
        let knows = knows.filter(|(_, imports)| imports.iter().any(|it| it.starts_with(other)));
        assert_none("neither protocol imports the other", knows.map(|(own, _)| own.clone()));
    }
    assert!(modules["crate::channel::post"].contains("crate::channel::reception"), "imports are not found");
    assert_no_circle("http", modules);
}
