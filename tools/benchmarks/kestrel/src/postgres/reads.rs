//! Finds the engine's reads in Postgres's own statement log, so that the engine is not asked to count them.

use crate::source::SourceRead;

const TABLES: [&str; 4] = ["tasks", "projects", "team_projects", "team_members"];
const KEY_COLUMNS: [&str; 7] =
    ["project_id", "assignee_id", "label_id", "team_id", "user_id", "org_id", "id"];

struct Entry {
    at: i64,
    sql: String,
    parameters: String,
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
    let (_, from) = sql.split_once("select ")?.1.split_once("from ")?;
    let mut words = words(from.split(')').next()?);
    let table = words.find(|word| !["only", "public"].contains(word)).filter(|word| TABLES.contains(word))?;
    let column = words.find(|word| KEY_COLUMNS.contains(word)).unwrap_or_default();
    let bound = |word| entry.parameters.split_once(&format!("{word} = '"))?.1.split('\'').next();
    let values =
        words.flat_map(|word| self::words(bound(word).filter(|_| word.starts_with('$')).unwrap_or(word)));
    let keys = values.filter_map(|value| value.parse().ok()).collect();
    Some(SourceRead { at: entry.at, table: table.into(), column: column.into(), keys })
}

#[cfg(test)]
mod tests {
    use super::*;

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
