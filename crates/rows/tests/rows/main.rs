//! The cache, against a plain model of the store.

mod costs;
mod fills;
mod random;
mod world;
