//! What a screen holds besides its tasks: their assignees, taggings and labels, and the number of tasks in each status.

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;

use crate::replica::{Cells, Row, hash, text};
use crate::workload::{LIMIT, TAGGINGS_PER_TASK};

pub const RELATED_TABLES: [&str; 3] = ["users", "taggings", "labels"];

#[derive(Default)]
pub struct Screen {
    /// By table, and by the hash of the id. No commit changes such a row.
    related: [HashMap<u64, Row>; RELATED_TABLES.len()],
    /// By the hash of the status.
    counts: HashMap<u64, i64>,
}

fn row_of(cells: &[u64]) -> Row {
    std::array::from_fn(|column| cells.get(column).copied().unwrap_or(0))
}

impl Screen {
    fn table(&mut self, name: &str) -> Result<&mut HashMap<u64, Row>> {
        let number = RELATED_TABLES.iter().position(|it| *it == name).context("an unknown table")?;
        Ok(&mut self.related[number])
    }

    pub fn put(&mut self, table: &str, cells: &Cells) -> Result<()> {
        let [id, name, task, label] =
            [cells.id, cells.name, cells.task_id, cells.label_id].map(|cell| text(cell).map_or(0, hash));
        self.table(table)?.insert(id, row_of(&[hash(table), id, name, task, label]));
        Ok(())
    }

    pub fn delete(&mut self, table: &str, key: &Cells) -> Result<()> {
        let id = text(key.id).context("a row without an id")?;
        self.table(table)?.remove(&hash(id)).map(drop).with_context(|| format!("{table} {id} is not held"))
    }

    pub fn count_of(&mut self, group: &Cells) -> Result<&mut i64> {
        Ok(self.counts.entry(hash(text(group.status).context("a count without a status")?)).or_default())
    }

    pub fn has_counts(&self) -> bool {
        !self.counts.is_empty()
    }

    /// Fails unless this could be the screen of a user with so many tasks.
    pub fn check_whole(&self, tasks: u32) -> Result<()> {
        let ([_, taggings, _], counted) = (&self.related, self.counts.values().sum::<i64>());
        ensure!(taggings.len() == LIMIT * TAGGINGS_PER_TASK, "a list has {} taggings", taggings.len());
        ensure!(counted == i64::from(tasks), "the counts add up to {counted}, and not to {tasks}");
        Ok(())
    }

    /// They are as [`crate::workload::answer`] selects them.
    pub fn rows(&self) -> impl Iterator<Item = Row> {
        let counts = self.counts.iter().map(|(status, count)| row_of(&[*status, hash(&count.to_string())]));
        self.related.iter().flat_map(|table| table.values().copied()).chain(counts)
    }
}
