//! The names of the tables, sequences and functions that the engine installs, for `sql/contents.sql`. They are read from
//! the scripts, so that no list has to be kept in step with those.

/// The functions that only earlier releases made, as `pg_dump` names them. A restore can leave them beside ours, where no
/// checksum vouches for them.
const FORMER_FUNCTIONS: [&str; 6] = [
    "check_catalog(slot text, walsender integer, writer xid[], after bigint, skips_harmless boolean)",
    "has_older_publication()",
    "identity_lock_mode()",
    "may_have_other_subscribers()",
    "refuse_duplicates(root oid, reader text)",
    r#"set_identity_in_catalog(relation oid, identity "char", identity_index oid)"#,
];

/// Those, as a list of SQL's strings.
pub fn former_signatures() -> String {
    FORMER_FUNCTIONS.map(|signature| format!("'{signature}'")).join(", ")
}

/// Fills in `@relations@`, `@functions@` and `@signatures@` with what `scripts` create.
pub fn fill_in(template: &str, scripts: &[&str]) -> String {
    let (mut relations, mut functions, mut signatures) = (Vec::new(), Vec::new(), Vec::new());
    for script in scripts {
        for (start, _) in script.match_indices("\nCREATE ") {
            let Some((command, rest)) = script[start + 1..].split_once("@name@.") else { continue };
            let (name, rest) = rest.split_at(first_word(rest).len());
            let inside = rest.trim_start().strip_prefix('(').unwrap_or_default().trim_start();
            if command.ends_with(" FUNCTION ") && !command.contains("TRIGGER") {
                functions.push(name);
                signatures.push(format!("{name}({}", first_word(inside)));
            } else if command.ends_with(" IF NOT EXISTS ") {
                let definitions = inside.split(';').next().unwrap_or_default().split(',');
                let columns =
                    definitions.map(|it| first_word(it.trim_start())).take_while(|it| !it.is_empty());
                relations.push(format!("('{name}', '{{{}}}')", Vec::from_iter(columns).join(",")));
            }
        }
    }
    for (name, arguments) in FORMER_FUNCTIONS.iter().filter_map(|signature| signature.split_once('(')) {
        functions.push(name);
        signatures.push(format!("{name}({}", first_word(arguments)));
    }
    template
        .replace("@relations@", &relations.join(", "))
        .replace("@functions@", &functions.join(","))
        .replace("@signatures@", &signatures.join(","))
}

/// The name that the text begins with. It is empty at a keyword, since the scripts write those in capitals.
fn first_word(text: &str) -> &str {
    text.split(|it| !matches!(it, 'a'..='z' | '0'..='9' | '_')).next().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_definition_is_found() {
        let script = "
CREATE TABLE IF NOT EXISTS @name@.t (a oid, b int NOT NULL, PRIMARY KEY (a, b));
CREATE INDEX IF NOT EXISTS i ON @name@.t (b);
CREATE UNLOGGED SEQUENCE IF NOT EXISTS @name@.s;
CREATE OR REPLACE FUNCTION @name@.f(root oid, n int) RETURNS void;
CREATE FUNCTION @name@.g(OUT n int) RETURNS int;";
        let filled = fill_in("@relations@ | @functions@ | @signatures@", &[script]);
        let names = "check_catalog,has_older_publication,identity_lock_mode,may_have_other_subscribers,\
            refuse_duplicates,set_identity_in_catalog";
        let former = "check_catalog(slot,has_older_publication(,identity_lock_mode(,may_have_other_subscribers(,\
            refuse_duplicates(root,set_identity_in_catalog(relation";
        assert_eq!(filled, format!("('t', '{{a,b}}'), ('s', '{{}}') | f,g,{names} | f(root,g(,{former}"));
    }
}
