mod predicate;
mod random;
mod stories;
mod world;
