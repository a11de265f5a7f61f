//! Reads catalogue.sql, whose first lines describe its format.

use std::fmt;
use std::sync::LazyLock;
use std::time::Duration;

use sv_checker::Refetches;

use crate::workload::APPLICATION_WRITERS;

pub static CATALOGUE: LazyLock<Vec<Operation>> = LazyLock::new(|| parse(include_str!("catalogue.sql")));
pub static HOSTILE: LazyLock<Vec<Operation>> = LazyLock::new(|| parse(include_str!("hostile.sql")));

fn parse(file: &'static str) -> Vec<Operation> {
    file.split("\n== ").skip(1).map(Operation::parse).collect()
}

#[derive(PartialEq)]
pub struct Operation {
    pub name: &'static str,
    pub refetches: Refetches,
    /// How much later than usual a change may arrive, if there is a limit.
    pub delay: Option<Duration>,
    pub since_version: u32,
    pub needs_superuser: bool,
    /// The lines before `\wait`.
    pub before: Vec<String>,
    pub after: Vec<String>,
}

impl Operation {
    fn parse(text: &'static str) -> Self {
        let (heading, body) = text.split_once('\n').expect("an operation has steps");
        let option = |name: &str| heading.split(' ').find_map(|word| word.strip_prefix(name));
        let (before, after) = body.split_once("\\wait\n").unwrap_or((body, ""));
        Self {
            name: heading.split(' ').next().expect("an operation has a name"),
            refetches: option("refetch=").map(refetches).unwrap_or_default(),
            delay: match option("delay=").unwrap_or("0") {
                "any" => None,
                seconds => Some(Duration::from_secs_f64(seconds.parse().expect("a number of seconds"))),
            },
            since_version: option("since=").map_or(0, |version| version.parse().expect("a major version")),
            needs_superuser: option("superuser").is_some(),
            before: lines(before),
            after: lines(after),
        }
    }

    /// Whether it is nothing but SQL on the application's tables.
    pub fn is_migration(&self) -> bool {
        let is_sql = self.before.iter().chain(&self.after).all(|line| !line.starts_with('\\'));
        is_sql && self.delay == Some(Duration::ZERO)
    }

    /// Each statement may cost a client one refetch, and one on a type one more for each write that is open across it.
    /// There is no telling how many statements a script has.
    pub fn most_refetches(&self) -> Option<usize> {
        let cost = |line: &String| {
            let is_script = line.starts_with("\\shell") || line.starts_with("\\attempt");
            let open_writes = line.matches("ALTER TYPE").count() * (APPLICATION_WRITERS as usize + 1);
            (!is_script).then(|| line.split(';').count() + open_writes)
        };
        self.before.iter().chain(&self.after).map(cost).sum()
    }

    /// The synced tables that its commands name, or whose types they name.
    pub fn tables(&self) -> Vec<&'static str> {
        let names: [(&str, &[&str]); 5] = [
            ("app.tickets", &["tickets", "app.status", "app.place", "SCHEMA app"]),
            ("app.members", &["members", "app.role", "SCHEMA app"]),
            ("app.events", &["events", "app.status", "SCHEMA app"]),
            ("app.boards", &["boards", "SCHEMA app"]),
            ("documents", &["documents"]),
        ];
        let is_named = |word: &&str| self.before.iter().chain(&self.after).any(|line| line.contains(word));
        names.into_iter().filter(|(_, words)| words.iter().any(is_named)).map(|(table, _)| table).collect()
    }
}

impl fmt::Debug for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name)
    }
}

fn refetches(list: &str) -> Refetches {
    let column = |name: &str| name.rsplit_once('.').map(|(table, column)| (table.into(), column.into()));
    match list.matches('.').count() {
        0 if list == "all" => Refetches::Epoch,
        1 => Refetches::Reading(list.to_owned()),
        _ => Refetches::Using(list.split(',').map(|name| column(name).expect("a table's column")).collect()),
    }
}

fn lines(text: &str) -> Vec<String> {
    let joined = text.replace("\n  ", " ");
    joined.lines().filter(|line| !line.is_empty() && !line.starts_with("--")).map(str::to_owned).collect()
}
