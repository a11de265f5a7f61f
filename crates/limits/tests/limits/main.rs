mod account;
mod scheduler;
