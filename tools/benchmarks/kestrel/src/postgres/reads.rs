//! Finds the engine's reads in Postgres's own statement log, so that the engine is not asked to count them.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use crate::model::task::COLUMNS;
use crate::source::{DISTINCT, SourceRead};

const TABLES: [&str; 4] = ["tasks", "projects", "team_projects", "team_members"];
const KEY_COLUMNS: [&str; 7] =
    ["project_id", "assignee_id", "label_id", "team_id", "user_id", "org_id", "id"];

struct Entry {
    at: i64,
    sql: String,
    parameters: String,
}

impl Entry {
    /// The text that was bound to a parameter such as `$3`.
    fn parameter(&self, name: &str) -> Option<&str> {
        self.parameters.split_once(&format!("{name} = '"))?.1.split('\'').next()
    }
}

/// Each entry of the log starts with the time and the role. Its further lines are indented.
pub fn parse(log: &str) -> Vec<SourceRead> {
    let mut entries = Vec::new();
    let mut continues = false;
    for line in log.lines() {
        let mut words = line.splitn(4, ' ');
        let [at, role, level, text] = [(); 4].map(|()| words.next().unwrap_or_default());
        match (at.parse::<f64>(), level, entries.last_mut()) {
            (Ok(at), "LOG:", _) if role.starts_with("engine") => {
                entries.push(Entry { at: (at * 1e6) as i64, sql: text.into(), parameters: String::new() });
                continues = true;
            }
            (Ok(_), "DETAIL:", Some(entry)) if continues => entry.parameters = text.into(),
            (Err(_), _, Some(entry)) if continues => entry.sql += line,
            _ => continues = false,
        }
    }
    entries.iter().flat_map(|entry| entry.sql.split(';').filter_map(|sql| read(entry, sql))).collect()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    let is_separator = |letter: char| !letter.is_ascii_alphanumeric() && !"_$".contains(letter);
    text.split(is_separator).filter(|word| !word.is_empty())
}

/// A statement that selects from one of the tables. Its keys are the numbers, or the parameter, between its
/// first key column and the next closing bracket.
fn read(entry: &Entry, sql: &str) -> Option<SourceRead> {
    let sql = sql.to_ascii_lowercase();
    let (selected, from) = sql.split_once("select ")?.1.split_once("from ")?;
    let mut words = words(from.split(')').next()?);
    let table = words.find(|word| !["only", "public"].contains(word)).filter(|word| TABLES.contains(word))?;
    if let Some((condition, arrays)) = from.split_once(" unnest(") {
        return Some(read_by_tuples(entry, table, condition, arrays.split(" union ").next()?));
    }
    if selected.starts_with(DISTINCT)
        && from.split_once(" where ").is_none_or(|(_, filter)| filter.starts_with("true union "))
    {
        let columns = Vec::from_iter(
            self::words(selected).filter(|word| COLUMNS.contains(word) || KEY_COLUMNS.contains(word)),
        );
        let column = format!("{DISTINCT}{}", columns.join(", "));
        return Some(SourceRead { at: entry.at, table: table.into(), column, keys: Vec::new() });
    }
    let column = words.find(|word| KEY_COLUMNS.contains(word)).unwrap_or_default();
    let values = words.flat_map(|word| {
        self::words(entry.parameter(word).filter(|_| word.starts_with('$')).unwrap_or(word))
    });
    let keys = values.filter_map(|value| value.parse().ok()).collect();
    Some(SourceRead { at: entry.at, table: table.into(), column: column.into(), keys })
}

/// A read by several columns, by ranges, or by the contents of arrays or jsonb. Each of its keys is a tuple, with
/// one element from each of the arrays that it unnests, and is represented by a hash.
fn read_by_tuples(entry: &Entry, table: &str, condition: &str, arrays: &str) -> SourceRead {
    let mut keys = Vec::new();
    for array in words(arrays).filter_map(|word| entry.parameter(word)) {
        let array = array.trim_start_matches('{').trim_end_matches('}');
        let elements = array.split(if array.starts_with('"') { "\",\"" } else { "," });
        for (index, element) in elements.enumerate() {
            keys.resize(keys.len().max(index + 1), 0);
            keys[index] = FixedState::default().hash_one((keys[index], element.trim_matches('"'))) as u32;
        }
    }
    let columns: Vec<_> = words(condition).filter(|word| COLUMNS.contains(word)).collect();
    SourceRead { at: entry.at, table: table.into(), column: format!("({})", columns.join(", ")), keys }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_of_two_columns_counts_as_one_group() {
        let statement = r#"1.0 engine0 LOG:  execute s: SELECT 1 FROM "public"."tasks" t WHERE (t."assignee_id", t."org_id") IN (SELECT k0, k1 FROM unnest(' || quote_literal($3::text) || ', ' || quote_literal($4::text) || ') k(k0, k1))"#;
        let log = [r#"'{7,8}', $4 = '{1,1}'"#, r#"'{"8","8"}', $4 = '{"1","2"}'"#]
            .map(|arrays| format!("{statement}\n1.0 engine0 DETAIL:  Parameters: $3 = {arrays}"));
        let [first, second] = &parse(&log.join("\n"))[..] else { panic!("there are two reads") };
        assert_eq!(first.column, "(assignee_id, org_id)");
        assert_eq!(first.keys[1], second.keys[0]);
        assert!(first.keys[0] != first.keys[1] && second.keys[0] != second.keys[1]);
    }

    #[test]
    fn a_scan_of_keys_is_told_from_a_scan_of_rows() {
        let log = r#"1.0 engine0 LOG:  statement: SELECT DISTINCT t."project_id" FROM "public"."tasks" t
2.0 engine0 LOG:  statement: SELECT t."project_id", t."title" FROM "public"."tasks" t"#;
        let [keys, rows] = &parse(log)[..] else { panic!("there are two reads") };
        assert!(keys.is_scan_of_keys() && keys.column == "distinct project_id" && !rows.is_scan_of_keys());
    }

    #[test]
    fn reads_are_found_whether_their_keys_are_literals_or_parameters() {
        let log = r#"1.500 engine0 LOG:  statement: BEGIN; COPY (SELECT "id" FROM ONLY "public"."tasks"
	WHERE "label_id" = ANY('{"7","8"}'::int4[])) TO STDOUT
2.000 postgres LOG:  statement: SELECT * FROM tasks
2.250 engine0 LOG:  statement: SELECT oid FROM pg_class WHERE relname = 'tasks'
3.000 engine1 LOG:  execute s1: SELECT * FROM team_members WHERE user_id = ANY ($2::int4[]) UNION ALL SELECT 1
3.000 engine1 DETAIL:  Parameters: $1 = '5', $2 = '{9}'
4.000 engine0 LOG:  execute <unnamed>: WITH RECURSIVE calls(query) AS (VALUES (sharedview.begin_read(16400, $1, 'SELECT NULL, "id" FROM "public"."tasks" t WHERE t."project_id" = ANY (' || quote_literal($3::text) || '::"int8"[]) UNION ALL SELECT 1')))
4.000 engine0 DETAIL:  Parameters: $1 = '"public"."tasks"', $2 = 'sharedview_5', $3 = '{"3","4"}'"#;
        let read = |at, table: &str, column: &str, keys| SourceRead {
            at,
            table: table.into(),
            column: column.into(),
            keys,
        };
        let expected = [
            read(1_500_000, "tasks", "label_id", vec![7, 8]),
            read(3_000_000, "team_members", "user_id", vec![9]),
            read(4_000_000, "tasks", "project_id", vec![3, 4]),
        ];
        assert_eq!(parse(log), expected);
    }
}
