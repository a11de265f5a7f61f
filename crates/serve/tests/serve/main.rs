mod aggregates;
mod cached_groups;
mod channels;
mod edges;
mod incarnations;
mod large_teams;
mod large_tenants;
mod narrowed;
mod omissions;
mod openings;
mod outages;
mod overload;
mod partial_outages;
mod path_changes;
#[expect(dead_code, reason = "the simulation uses the rest")]
#[path = "../../../../tools/testing/simulation/src/predicate.rs"]
mod predicate;
mod random;
mod readiness;
mod related;
#[expect(dead_code, reason = "the simulation uses the rest")]
#[path = "../../../../tools/testing/simulation/src/relations.rs"]
mod relations;
mod replanning;
mod resumes;
mod scan_resumes;
mod snapshots;
mod stalls;
mod stories;
mod switches;
mod unreadable;
mod witnesses;
mod workers;
mod world;
