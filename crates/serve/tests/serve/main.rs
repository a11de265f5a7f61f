mod outages;
mod overload;
#[path = "../../../../tools/testing/simulation/src/predicate.rs"]
mod predicate;
mod random;
mod resumes;
mod stories;
mod world;
