//! Postgres's clock, which dates its commits, differs from the one by which tokens are issued and judged.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::ensure;
use jsonwebtoken::get_current_timestamp;
use serde_json::json;
use sv_testbed::{Postgres, PostgresOptions, Scratch, eventually};
use tokio::time::sleep;

use super::{KEY, SECRET, bearer, signed};
use crate::World;
use crate::client::PATIENCE;

const SHAPES: &str = "shapes.docs = { table = 'docs', where = 'org = $1', params = [{ claim = 'org' }] }";
const DOCS: &str = "CREATE TABLE docs (id int PRIMARY KEY, body text, org text DEFAULT 'acme');
    CREATE INDEX ON docs (org); INSERT INTO docs VALUES (1, 'welcome')";
const LIFETIME: u64 = 5;

/// Postgres reads the time with `gettimeofday`. This one adds the seconds that are in the file `SKEW`.
const SHIM: &str = r#"
    #include <fcntl.h>
    #include <stdlib.h>
    #include <sys/time.h>
    #include <time.h>
    #include <unistd.h>
    int gettimeofday(struct timeval *time, void *zone) {
        char text[16] = "";
        int file = open(SKEW, O_RDONLY);
        if (file >= 0 && read(file, text, sizeof text - 1) >= 0) close(file);
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now);
        *time = (struct timeval) { now.tv_sec + atoi(text), now.tv_nsec / 1000 };
        return 0;
    }"#;

#[derive(PartialEq)]
enum Leader {
    Runs,
    /// It stops after the complaint has gone, and starts once the clock has been set.
    Restarts,
    /// It runs only while the clock is right.
    MissesIt,
    /// The clock is wrong only until the user has their first rows.
    SawItEarlier,
}

/// A complaint comes and goes while a user has no token. The clock has the second skew when they return.
async fn return_after_a_lapse([during, after]: [i32; 2], leader: Leader) {
    let scratch = Scratch::new("skew").unwrap();
    let (shim, skew) = (scratch.join("shim.so"), scratch.join("seconds"));
    let set_skew = |seconds: i32| {
        let mut file =
            std::fs::OpenOptions::new().write(true).create(true).truncate(false).open(&skew).unwrap();
        file.write_all(format!("{seconds:8}").as_bytes()).unwrap();
    };
    set_skew(if leader == Leader::MissesIt { 0 } else { during });
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-xc", "-", &format!("-DSKEW={skew:?}"), "-o"]).arg(&shim);
    let mut compiler = compiler.stdin(Stdio::piped()).spawn().unwrap();
    compiler.stdin.take().unwrap().write_all(SHIM.as_bytes()).unwrap();
    assert!(compiler.wait().unwrap().success());
    let environment = vec![("LD_PRELOAD".into(), shim.to_str().unwrap().into())];
    let postgres = Postgres::start_with(PostgresOptions { environment, ..Default::default() }).await.unwrap();
    let shapes = scratch.join("shapes.toml");
    std::fs::write(&shapes, SHAPES).unwrap();
    let flags = ["--secret", SECRET, "--jwt-secret", KEY, "--shapes", shapes.to_str().unwrap()];
    let mut world = World::on_server(postgres, DOCS, &flags).await;

    let member = |world: &World, lifetime| {
        let now = get_current_timestamp();
        bearer(world, &signed(KEY.as_bytes(), json!({ "org": "acme", "iat": now, "exp": now + lifetime })))
    };
    member(&world, 3600).get("/v1/shapes/docs?offset=-1").await;
    let first = eventually("rows", PATIENCE, async || {
        let page = member(&world, LIFETIME).get("/v1/shapes/docs?offset=-1").await;
        ensure!(page.status == 200, "{page:?}");
        Ok(page.place())
    });
    let place = first.await.unwrap();
    if leader == Leader::SawItEarlier {
        set_skew(0);
    }
    sleep(Duration::from_secs(LIFETIME + 7)).await;
    if leader == Leader::MissesIt {
        world.engine.stop().await.unwrap();
        set_skew(during);
    }
    world.sql("INSERT INTO docs VALUES (2, 'complaint')").await;
    world.sql("DELETE FROM docs WHERE id = 2; UPDATE docs SET body = 'welcome back'").await;
    sleep(Duration::from_secs(2)).await;
    if leader == Leader::Restarts {
        world.engine.stop().await.unwrap();
    }
    set_skew(after);
    if matches!(leader, Leader::Restarts | Leader::MissesIt) {
        world.engine.restart().await.unwrap();
    }

    let answer = eventually("an answer", PATIENCE, async || {
        let page = member(&world, 3600).get(&format!("/v1/shapes/docs?{place}")).await;
        ensure!(page.status != 503, "{page:?}");
        Ok(page)
    });
    let refused = answer.await.unwrap();
    assert!(!refused.text().contains("complaint"), "the lapse is revealed");
    assert_eq!(refused.header("sharedview-refetch-reason"), "access_lapsed", "{refused:?}");
}

#[tokio::test]
async fn a_clock_that_is_ahead_reveals_no_lapse() {
    return_after_a_lapse([30, 30], Leader::Runs).await;
}

#[tokio::test]
async fn nor_does_one_that_is_behind() {
    return_after_a_lapse([-30, -30], Leader::Runs).await;
}

#[tokio::test]
async fn nor_does_one_that_has_been_corrected_since() {
    return_after_a_lapse([30, 0], Leader::Runs).await;
}

#[tokio::test]
async fn nor_one_that_only_an_earlier_leader_saw() {
    tokio::join!(
        return_after_a_lapse([30, 0], Leader::Restarts),
        return_after_a_lapse([-30, 0], Leader::Restarts)
    );
}

#[tokio::test]
async fn nor_one_that_is_wrong_only_while_nobody_leads() {
    tokio::join!(
        return_after_a_lapse([3600, 0], Leader::MissesIt),
        return_after_a_lapse([-3600, 0], Leader::MissesIt)
    );
}

#[tokio::test]
async fn nor_one_that_was_ahead_before_the_lapse() {
    return_after_a_lapse([3600, 0], Leader::SawItEarlier).await;
}
