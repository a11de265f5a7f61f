//! `make planted` takes too long for every change, so this notices when a bug's switch has gone with its code.

use std::collections::BTreeSet;

use crate::{assert_none, files};

#[test]
fn the_planted_bugs_are_those_that_are_listed() {
    let (list, sources) = (files("tools/testing/simulation", "planted.tsv"), files("crates", ".rs"));
    let listed = BTreeSet::from_iter(list[0].text.lines().skip(1).filter_map(|line| line.split('\t').next()));
    let code = sources.iter().flat_map(|file| file.text.lines()).filter(|it| !it.trim().starts_with("//"));
    let uses = code.flat_map(|line| line.split("planted!(\"").skip(1));
    let planted = BTreeSet::from_iter(uses.filter_map(|rest| rest.split('"').next()));
    let missing = listed.difference(&planted).map(|name| name.to_string());
    assert_none("plant these bugs again, or take them off the list if they can no longer happen", missing);
    assert_none("list these bugs in planted.tsv", planted.difference(&listed).map(|name| name.to_string()));
}
