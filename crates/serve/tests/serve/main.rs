mod outages;
#[path = "../../../../tools/simulation/src/predicate.rs"]
mod predicate;
mod random;
mod stories;
mod world;
