//! One page lists the open bugs, and the README repeats the worst of them.

use std::fs;

use crate::{assert_none, files, root};

const PAGE: &str = "docs/known-issues.md";
/// The sections of the page that the README repeats.
const WORST: [&str; 2] = ["Lost changes and wrong answers", "Leaks"];

#[test]
fn every_expected_failure_is_listed() {
    let page = fs::read_to_string(root().join(PAGE)).unwrap();
    let expected = fs::read_to_string(root().join("tests/known-issues/expected.json")).unwrap();
    let scripts = files("tests/known-issues", ".mjs").into_iter().map(|file| file.path.display().to_string());
    // A file whose name has no hyphen is a library.
    let scripts = Vec::from_iter(scripts.filter(|path| path.rsplit('/').next().unwrap().contains('-')));
    let name = |path: &str| path.trim_start_matches("tests/known-issues/").replace(".mjs", "");
    let never_run = scripts.iter().filter(|path| !expected.contains(&format!("\"{}\"", name(path))));
    assert_none("add these to tests/known-issues/expected.json", never_run.cloned());

    let tests = files("crates", ".rs").into_iter().filter(|file| file.text.contains("fn known_issue_"));
    let marks_one = |text: &str| {
        let is_marked = ["knownIssue(", "knownStory("].iter().any(|mark| text.contains(mark));
        is_marked
            && !["function known", "const known"]
                .iter()
                .any(|definition| text.contains(&format!("export {definition}")))
    };
    let client_tests = files("clients/typescript/test", ".ts").into_iter();
    let tests = tests.chain(client_tests.filter(|file| marks_one(&file.text)));
    let all = scripts.into_iter().chain(tests.map(|file| file.path.display().to_string()));
    let unlisted = all.filter(|path| !page.contains(&format!("](../{path})")));
    assert_none(&format!("describe these in {PAGE}"), unlisted);
}

/// Makes the links of a line of the page work from the top of the repository.
fn rebased(line: &str) -> String {
    let mut parts = line.split("](");
    let start = parts.next().unwrap_or_default().to_owned();
    parts.fold(start, |done, link| match link.strip_prefix("../") {
        Some(link) => format!("{done}]({link}"),
        None if link.starts_with("https:") => format!("{done}]({link}"),
        None if link.starts_with('#') => format!("{done}]({PAGE}{link}"),
        None => format!("{done}](docs/{link}"),
    })
}

/// What the README says of the page.
fn summary(page: &str) -> String {
    let issues = |text: &str| Vec::from_iter(text.lines().filter(|line| line.starts_with("- ")).map(rebased));
    let (mut summary, mut others) = (String::new(), issues(page).len());
    for title in WORST {
        let section = page.split("\n## ").find(|section| section.starts_with(title));
        let lines = issues(section.unwrap_or_else(|| panic!("{PAGE} has no section `{title}`")));
        summary += &format!("**{title}**\n\n{}\n\n", lines.join("\n"));
        others -= lines.len();
    }
    summary
        + &format!(
            "[The whole list]({PAGE}) has {others} other bugs, \
             such as harm to your database, stalls, needless refetches and late changes.\n\n"
        )
}

#[test]
fn the_readme_has_the_worst_and_counts_the_others() {
    let read = |path| fs::read_to_string(root().join(path)).unwrap();
    let readme = read("README.md");
    let start = readme.find(&format!("**{}**", WORST[0])).expect("the README has no known issues");
    let end = readme.rfind("Licensed under").expect("the README ends with its licence");
    let wanted = [&readme[..start], &summary(&read(PAGE)), &readme[end..]].concat();
    if std::env::var_os("REWRITE").is_some() {
        fs::write(root().join("README.md"), &wanted).unwrap();
    }
    assert!(
        read("README.md") == wanted,
        "the README's known issues are copied from {PAGE}. \
         Edit that page, and then run `REWRITE=1 cargo test -p sv-conventions`"
    );
}
