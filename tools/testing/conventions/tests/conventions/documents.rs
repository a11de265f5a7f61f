//! The documents name only what exists.

use std::collections::BTreeSet;
use std::fs;

use crate::{File, assert_none, files, root};

/// The text outside fenced blocks of code.
fn prose(markdown: &str) -> String {
    markdown.split("```").step_by(2).collect()
}

/// The name that a link gives a heading.
fn anchor(heading: &str) -> String {
    let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    words.replace(|character: char| !character.is_alphanumeric() && !"-_".contains(character), "")
}

fn resolves(from: &File, link: &str) -> bool {
    let (path, fragment) = link.split_once('#').unwrap_or((link, ""));
    let from = root().join(&from.path);
    let target = if path.is_empty() { from } else { from.parent().unwrap().join(path) };
    if fragment.is_empty() || target.extension().is_none_or(|extension| extension != "md") {
        return target.exists();
    }
    let text = prose(&fs::read_to_string(target).unwrap_or_default());
    text.lines().any(|line| line.starts_with('#') && anchor(line) == fragment)
}

#[test]
fn every_relative_link_resolves() {
    let mut broken = Vec::new();
    for file in files("", ".md") {
        let text = prose(&file.text);
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        let dead = links.filter(|link| !link.contains("://") && !resolves(&file, link));
        broken.extend(dead.map(|link| format!("{}: {link}", file.path.display())));
    }
    assert_none("these links lead nowhere", broken);
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
}

#[test]
fn the_list_of_metrics_is_the_codes() {
    const LIST: &str = "crates/sharedview/src/metrics.txt";
    let (list, sources) = (fs::read_to_string(root().join(LIST)).unwrap(), files("crates", ".rs"));
    let entries = list.lines().filter(|line| line.starts_with("sharedview_"));
    let described: BTreeSet<_> = entries.filter_map(|line| words(line).next()).collect();
    let uses = ["counter!(", "gauge!(", "histogram!("]
        .into_iter()
        .flat_map(|kind| sources.iter().flat_map(move |file| file.text.split(kind).skip(1)));
    let metrics: BTreeSet<_> = uses.filter_map(|rest| words(rest).find(|word| !word.is_empty())).collect();
    assert!(metrics.contains("sharedview_healthy"), "the search for metrics no longer finds them");
    assert_none(&format!("add these to {LIST}"), metrics.difference(&described).map(|name| name.to_string()));
    assert_none(
        &format!("remove these from {LIST}"),
        described.difference(&metrics).map(|name| name.to_string()),
    );
}
