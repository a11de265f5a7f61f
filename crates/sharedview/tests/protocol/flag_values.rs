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

/// What `serve` says with one more variable. It has no secret, so it stops after it has begun its log.
fn said_with(variable: &str, value: &str) -> String {
    let mut serve = Command::new(env!("CARGO_BIN_EXE_sharedview"));
    String::from_utf8(serve.arg("serve").env(variable, value).output().unwrap().stderr).unwrap()
}

#[test]
fn a_variable_that_is_nearly_a_real_one_is_refused() {
    for (given, meant) in [
        ("SHAREDVIEW_ALLOW_TABLES", "ALLOW_TABLE"),
        ("SHAREDVIEW_ALLOWED_TABLES", "ALLOW_TABLE"),
        ("SHARED_VIEW_ALLOW_TABLE", "ALLOW_TABLE"),
        ("SHAREVIEW_ALLOW_TABLE", "ALLOW_TABLE"),
        ("sharedview_allow_table", "ALLOW_TABLE"),
        ("SHAREDVIEW_REFUSE_SCAN", "REFUSE_SCANS"),
        ("SHAREDVIEW_ONLY_NAMED_SHAPES", "NAMED_SHAPES_ONLY"),
        ("SHAREDVIEW_JWT_ISS", "JWT_ISSUER"),
        ("SHAREDVIEW_CHANNEL_ORIGINS", "CHANNEL_ORIGIN"),
        ("SHARED_VIEW_ALLOWED_TABLES", "ALLOW_TABLE"),
        ("SHAREVIEW_ALLOWED_TABLES", "ALLOW_TABLE"),
        ("SHAREDVIEW_ALLOW_TABLE_LIST", "ALLOW_TABLE"),
        ("SHAREDVIEW_ALLOWED_TABLE_NAMES", "ALLOW_TABLE"),
        ("SHAREDVIEW_TABLES", "ALLOW_TABLE"),
        ("SHAREDVIEW_TABLE_WHITELIST", "ALLOW_TABLE"),
        ("SHAREDVIEW_ALLOWED_ORIGINS", "CHANNEL_ORIGIN"),
        ("SHAREDVIEW_ISSUER", "JWT_ISSUER"),
        ("SHAREDVIEW_TOKEN_AUDIENCE", "JWT_AUDIENCE"),
        ("SHAREDVIEW_FORBID_SCANS", "REFUSE_SCANS"),
        ("SHAREDVIEW_PEER_SECRET_FILE", "PEER_SECRET"),
        ("SHAREDVIEW_TLS_CERT_FILE", "TLS_CERTIFICATE"),
    ] {
        let said = said_with(given, "a-value");
        assert!(said.contains(&format!("{given}: did you mean SHAREDVIEW_{meant}?")), "{said}");
        assert!(!said.contains("a-value"), "{said}");
    }
}

/// A container's entry point often reads such a file into the real variable.
#[test]
fn a_longer_name_is_allowed_beside_the_real_one() {
    let mut serve = Command::new(env!("CARGO_BIN_EXE_sharedview"));
    serve.arg("serve").envs([("SHAREDVIEW_JWT_ISSUER_FILE", "a-file"), ("SHAREDVIEW_JWT_ISSUER", "a-value")]);
    let said = String::from_utf8(serve.output().unwrap().stderr).unwrap();
    assert!(said.contains("give --secret"), "{said}");
}

#[test]
fn other_variables_such_as_those_of_kubernetes_are_logged_without_their_values() {
    let names = "SERVICE_HOST SERVICE_PORT SERVICE_PORT_HTTP PORT PORT_3000_TCP_ADDR NATS_PORT PEER_SERVICE_HOST \
        URL HOST VERSION API_SECRET";
    for name in names.split(' ').map(|name| format!("SHAREDVIEW_{name}")) {
        let said = said_with(&name, "a-value");
        assert!(
            said.contains(&name) && said.contains("give --secret") && !said.contains("a-value"),
            "{said}"
        );
    }
}

#[test]
fn an_empty_variable_is_refused_by_its_name() {
    for name in ["SHAREDVIEW_ALLOW_TABLE", "SHAREDVIEW_JWT_ISSUER", "SHAREDVIEW_REFUSE_SCANS"] {
        assert!(said_with(name, "").contains(&format!("{name} is empty")), "{name}");
    }
}
