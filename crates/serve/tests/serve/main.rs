mod outages;
#[path = "../../../../tools/simulation/src/predicate.rs"]
mod predicate;
mod random;
mod resumes;
mod stories;
mod world;
