//! Who may have which shape. `gate` decides it for every protocol, by the operator's `rules`.

pub mod cipher;
mod claims;
pub mod crossing;
mod crossing_memory;
pub mod error;
pub mod gate;
pub mod holder;
mod imported;
pub mod in_force;
pub mod misspellings;
pub mod named;
pub mod newcomers;
pub mod offset_age;
pub mod parameters;
pub mod quota;
pub mod relations;
pub mod rules;
mod secret;
pub mod shapes_file;
mod signatures;
mod subqueries;
mod tables;
pub mod term;
mod tickets;
pub mod tokens;
pub mod users;
pub mod warrant;
