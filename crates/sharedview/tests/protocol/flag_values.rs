//! Values at the ends of what a flag can be given.

use std::process::Command;

use crate::{TASKS, World, ids};

fn said(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_sharedview")).args(arguments).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[tokio::test]
async fn a_huge_time_or_size_means_no_limit() {
    let (help, mut flags) = (said(&["serve", "--help"]), Vec::new());
    for line in help.lines() {
        let [flag, kind, ..] = Vec::from_iter(line.split_whitespace())[..] else { continue };
        match kind {
            // With these the node would rightly wait for ever.
            _ if ["--batch-interval", "--drain-notice"].contains(&flag) => {}
            "<TIME>" => flags.extend([flag, "18446744073709551615s"]),
            "<SIZE>" => flags.extend([flag, "18446744073709551615"]),
            _ => {}
        }
    }
    assert!(flags.contains(&"--lease") && flags.contains(&"--first-sync-bytes"), "{help}");
    let world = World::new(TASKS, &flags).await;
    let page = world.shape("table=tasks&offset=-1").await;
    world.sql("INSERT INTO tasks VALUES (3)").await;
    assert_eq!(ids(&world.poll("table=tasks", &page).await.messages()), [3]);
    assert!(!world.engine.log().contains("panicked"));
}

#[test]
fn a_value_that_cannot_work_is_refused() {
    for (flag, value) in [("--lease", "1ns"), ("--threads", "18446744073709551615")] {
        assert!(said(&["serve", flag, value]).contains("invalid value"), "{flag}");
    }
}

/// An engine's second publication has its name with this ending.
#[test]
fn a_name_that_is_another_engines_publication_is_refused() {
    for name in ["facts", "crm_facts", "sharedview_facts"] {
        let said = said(&["doctor", "--database-url", "postgres://127.0.0.1:1/none", "--name", name]);
        assert!(said.contains("must not end in _facts"), "{said}");
    }
}
