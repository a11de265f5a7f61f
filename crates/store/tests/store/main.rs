//! The store against a plain reference: at random in `model`, and case by case elsewhere.

mod bystanders;
mod cluster;
mod clustering;
mod commit_times;
mod costly_texts;
mod database;
mod directories;
mod disks;
mod dropped_arrangements;
mod failing_disks;
mod filters;
mod foreign_files;
mod fuzz;
mod handovers;
mod long_arrays;
mod long_reads;
mod many_groups;
mod migrated_orders;
mod model;
mod old_positions;
mod peers;
mod salvage;
mod scenarios;
mod sort_memory;
mod unwritten_rows;
mod wide_values;
