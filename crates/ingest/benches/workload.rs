//! Updates of a table like Kestrel's tasks, with rows of about 200 bytes.

use rand::prelude::*;
use sv_model::{Change, Row, TableId};

pub const TASKS: TableId = TableId(1);

pub fn update(random: &mut SmallRng, id: u64) -> Change {
    let mut word =
        || (0..random.random_range(3..10)).map(|_| random.random_range('a'..='z')).collect::<String>();
    let title = (0..19).map(|_| word()).collect::<Vec<_>>().join(" ");
    let [project, assignee, label] =
        [3_000_000, 400_000, 50].map(|range| random.random_range(0..range).to_string());
    let mut row = |status: &str| {
        let time = format!("2027-01-01 03:{:02}:07.{:06}+00", id % 60, random.random_range(0..1_000_000));
        let cells = [&id.to_string(), &project, &assignee, &label, &title, status, "2", &time];
        Some(Row::new(cells.map(|cell: &str| Some(cell.as_bytes()))))
    };
    Change { table: TASKS, old: row("open"), new: row("in progress") }
}
