//! The source against real servers. Every test runs on Postgres 15 and 19, or on the versions in
//! `SV_POSTGRES_VERSIONS`, such as `15,16,17,18,19`.

/// Makes a test for each function, which is given each version in turn. See [`follower::runs`].
macro_rules! on_each_version {
    ($($test:ident),* $(,)?) => {
        mod each_version {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $test() {
                for (version, polls) in crate::follower::runs(module_path!()) {
                    println!("on Postgres {version}, polling: {polls}");
                    crate::follower::POLLS_CATALOG.set(polls);
                    let options = sv_testbed::PostgresOptions { version, ..Default::default() };
                    super::$test(options).await.unwrap();
                }
            })*
        }
    };
}

mod admissions;
mod advice;
mod bystanders;
mod column_versions;
mod connections;
mod covered_up;
mod cut_blocks;
mod deadlocks;
mod detaching;
mod dumps;
mod follower;
mod former_identities;
mod grants;
mod handovers;
mod identities;
mod impostors;
mod inferred;
mod leftovers;
mod lock_order;
mod lock_room;
mod locked_types;
mod logical_messages;
mod long_checks;
mod maintenance;
mod migrations;
mod misleading;
mod one_tables_trouble;
mod ordinary_commands;
mod other_histories;
mod other_subscribers;
mod others_objects;
mod others_triggers;
mod overtaken;
mod partitioned_reads;
mod passing;
mod passwords;
mod planted_code;
mod preparing;
mod primary_keys;
mod printing;
mod providers;
mod publications;
mod readers;
mod reads;
mod released;
mod restart_points;
mod restarts;
mod restores;
mod row_security;
mod rows;
mod serializable;
mod sessions;
mod setup;
mod silences;
mod slot;
mod slow_joins;
mod stalls;
mod streamed;
mod subscribers;
mod switched_off;
mod truncations;
mod unchecked;
mod undone_edits;
mod unique_keys;
mod unprintable;
mod unreachable;
mod unseen;
mod unstreamed;
mod upgrades;
mod vacuums;
mod withheld;
mod zones;
