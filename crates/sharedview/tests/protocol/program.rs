//! Starting the program, rightly and wrongly.

use std::process::Command;

use anyhow::ensure;
use sv_testbed::{Engine, Postgres, PostgresOptions, eventually};

use crate::client::PATIENCE;
use crate::{TASKS, World, options};

const SECRET: &str = "sixteen-bytes-long";

/// Whether it succeeded, and all that it printed.
pub fn run(arguments: &[&str]) -> (bool, String) {
    let folder = tempfile::tempdir().unwrap();
    let output =
        Command::new(env!("CARGO_BIN_EXE_sharedview")).args(arguments).current_dir(&folder).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[tokio::test]
async fn it_says_why_it_will_not_start() {
    let world = World::new(TASKS, &[]).await;
    let taken = world.engine.data_dir();
    for (arguments, advice) in [
        (&["serve"][..], "--secret"),
        (&["serve", "--secret", ""], "--secret"),
        (&["serve", "--insecure"], "--database-url"),
        (&["serve", "--insecure", "--shapes", "file", "--jwt-secret", "key"], "--shapes needs --secret"),
        (&["serve", "--secret", SECRET, "--shapes", "file", "--jwt-secret", "short"], "32 bytes"),
        (
            &[
                "serve",
                "--secret",
                SECRET,
                "--shapes",
                "file",
                "--jwt-secret=-----BEGIN PUBLIC KEY-----\nMFkwEwYH",
            ],
            "--jwks-url",
        ),
        (&["serve", "--secret", SECRET, "--shapes", "file", "--jwks-url", "http://example.com"], "https"),
        (
            &["serve", "--insecure", "--nats", "nats://127.0.0.1:1", "--data-dir", taken.to_str().unwrap()],
            "another sharedview",
        ),
    ] {
        let (succeeded, said) = run(arguments);
        assert!(!succeeded && said.contains(advice), "{arguments:?}: {said}");
    }
}

#[tokio::test]
async fn a_misconfigured_database_gets_the_fix_in_health_the_log_and_the_doctor() {
    let postgres =
        Postgres::start_with(PostgresOptions::default().set("wal_level", "replica")).await.unwrap();
    let engine =
        Engine::spawn(options(&["--database-url", &postgres.url(), "--log-format", "json"])).unwrap();
    let advised = async || {
        let (status, body) = engine.get("/v1/health").await?;
        ensure!(status == 503 && body.contains("wal_level") && engine.log().contains("wal_level"), "{body}");
        Ok(())
    };
    eventually("advice", PATIENCE, advised).await.unwrap();
    assert!(engine.log().lines().all(|line| serde_json::from_str::<serde_json::Value>(line).is_ok()));
    let (succeeded, said) = run(&["doctor", "--database-url", &postgres.url()]);
    assert!(!succeeded && said.contains("wal_level"), "{said}");
}

#[tokio::test]
async fn the_doctor_refuses_an_encoding_in_which_even_equality_may_differ() {
    let initdb_arguments = vec!["--encoding=EUC_JP".into()];
    let postgres =
        Postgres::start_with(PostgresOptions { initdb_arguments, ..Default::default() }).await.unwrap();
    let (succeeded, said) = run(&["doctor", "--database-url", &postgres.url()]);
    assert!(!succeeded && said.contains("the encoding is EUC_JP"), "{said}");
}

#[tokio::test]
async fn a_certificate_from_the_systems_authorities_must_name_the_host_in_any_mode() {
    let postgres = Postgres::start_with(PostgresOptions { tls: true, ..Default::default() }).await.unwrap();
    // The resolver takes the second for 127.0.0.1, but it is not a name in the certificate.
    for (host, is_named) in [("127.0.0.1", true), ("0x7f.0.0.0x1", false)] {
        let url = format!("{}?sslmode=verify-ca&host={host}", postgres.url());
        let mut doctor = Command::new(env!("CARGO_BIN_EXE_sharedview"));
        doctor.args(["doctor", "--database-url", &url]).env("SSL_CERT_FILE", postgres.root_certificate());
        let output = doctor.output().unwrap();
        assert_eq!(output.status.success(), is_named, "{output:?}");
    }
}

#[test]
fn every_flag_has_a_variable() {
    let (_, help) = run(&["serve", "--help"]);
    let flags: Vec<_> =
        help.lines().filter_map(|line| line.strip_prefix("      --")?.split(' ').next()).collect();
    assert!(flags.len() > 30, "{help}");
    for flag in flags {
        let variable = format!("[env: SHAREDVIEW_{}", flag.to_uppercase().replace('-', "_"));
        assert!(help.contains(&variable), "--{flag} lacks {variable}]");
    }
}
