//! The words for refusing SQL that Postgres accepts. Each names the construct, and says what to write instead.

use sqlparser::ast::Ident;
use sqlparser::tokenizer::Token;

use super::{Checked, identifier};

/// The words that cannot be a column or an alias in Postgres, besides those that every filter may use. Hiding
/// one from the parser would make it a name, and `a LEFT JOIN b` an inner join.
const RESERVED: &str = "ANALYSE ANALYZE ARRAY ASC ASYMMETRIC AUTHORIZATION BINARY BOTH CASE CHECK COLLATION COLUMN \
    CONCURRENTLY CONSTRAINT CREATE CROSS CURRENT_CATALOG CURRENT_DATE CURRENT_ROLE CURRENT_SCHEMA CURRENT_TIME \
    CURRENT_TIMESTAMP CURRENT_USER DEFAULT DEFERRABLE DESC DO ELSE END EXCEPT FETCH FOR FOREIGN FREEZE FULL GRANT \
    GROUP HAVING INITIALLY INTERSECT INTO ISNULL LATERAL LEADING LEFT LIMIT LOCALTIME LOCALTIMESTAMP NATURAL NOTNULL \
    OFFSET ONLY ORDER OUTER OVERLAPS PLACING PRIMARY REFERENCES RETURNING RIGHT SESSION_USER SIMILAR SYMMETRIC \
    SYSTEM_USER TABLE TABLESAMPLE THEN TO TRAILING UNION UNIQUE USER USING VARIADIC VERBOSE WHEN WINDOW";

const CLOCK: &str = "its value changes with no commit: compute it in the client, and pass it as a parameter";
const SESSION: &str = "the engine has no session for a client: pass the value as a parameter";

pub const OWN_FUNCTION: &str =
    "write out a function of your own, or in a file of shapes put its SQL under [subqueries]";

/// Words, and why each is refused. A `#` stands for the word.
const WORDS: &[(&str, &str)] = &[
    (
        "ORDER ASC DESC",
        "ORDER BY is not supported in a filter: for a shape's first rows, send `order_by` and `limit`",
    ),
    ("LIMIT FETCH", "# is not supported in a filter: for a shape's first rows, send `order_by` and `limit`"),
    (
        "OFFSET",
        "OFFSET is not supported: send `order_by` and `limit`, and filter by the last row of the page before",
    ),
    ("GROUP", "GROUP BY is not supported: IN and EXISTS already ignore duplicates"),
    ("HAVING WINDOW", "# is not supported: a filter cannot use aggregates or window functions"),
    ("UNION", "UNION is supported only after IN: write it as EXISTS (…) OR EXISTS (…)"),
    ("INTERSECT", "INTERSECT is not supported: write it as IN (…) AND IN (…)"),
    ("EXCEPT", "EXCEPT is not supported: write it as IN (…) AND NOT EXISTS (…)"),
    (
        "LEFT RIGHT FULL OUTER",
        "# JOIN is not supported: use an inner JOIN, or NOT EXISTS for rows with no match",
    ),
    ("CROSS NATURAL USING LATERAL", "a join with # is not supported: write JOIN … ON with an equality"),
    ("WITH", "WITH is not supported: write the subquery where it is used"),
    ("FOR", "FOR UPDATE and FOR SHARE are not supported: a filter takes no locks"),
    ("SIMILAR", "SIMILAR TO is not supported: use LIKE or ILIKE"),
    ("OVERLAPS", "OVERLAPS is not supported: compare the starts and the ends with < and >"),
    ("SYMMETRIC ASYMMETRIC", "BETWEEN # is not supported: write BETWEEN least(a, b) AND greatest(a, b)"),
    ("ISNULL NOTNULL", "# is not supported: write IS NULL or IS NOT NULL"),
    ("ARRAY", "ARRAY(SELECT …) is not supported: use IN (SELECT …)"),
    ("ONLY TABLESAMPLE", "# is not supported: a subquery reads the whole of its table"),
    ("WHEN THEN ELSE END", "syntax error: # is out of place in or outside a CASE"),
];

pub fn is_reserved(word: &str) -> bool {
    is_among(word, RESERVED)
}

/// Returns a name, unless it is a keyword that the parser took for one because it made no sense otherwise.
pub fn unreserved(name: &Ident) -> Checked<String> {
    let word = name.value.to_ascii_uppercase();
    match name.quote_style {
        None if is_reserved(&word) => Err(format!("syntax error near {word}")),
        _ => Ok(identifier(name)),
    }
}

/// Says why a reserved word, in capitals, is refused. The next token shows whether it was meant as a name, as in
/// `order = 1`.
pub fn of_word_before(word: &str, next: Option<&Token>) -> String {
    let starts_a_clause = match next {
        Some(Token::Word(next)) => {
            !is_among(&next.value.to_ascii_uppercase(), "AND OR IS IN NOT BETWEEN LIKE ILIKE FROM WHERE")
        }
        Some(Token::LParen | Token::Number(..) | Token::Placeholder(_)) => true,
        _ => false,
    };
    match word {
        "CURRENT_TIME" | "LOCALTIME" => {
            format!("{word} is not supported: compare a timestamp with now()")
        }
        _ if word.starts_with("CURRENT_") || word.ends_with("_USER") => {
            format!("{word} is not supported, since {SESSION}")
        }
        _ if starts_a_clause || word.ends_with("NULL") => of_word(word),
        _ => as_a_name(word),
    }
}

pub fn of_word(word: &str) -> String {
    let known = WORDS.iter().find(|(words, _)| is_among(word, words));
    known.map_or_else(|| as_a_name(word), |(_, reason)| reason.replace('#', word))
}

fn as_a_name(word: &str) -> String {
    format!("{word} is a reserved word: if it is a name, put it in double quotes")
}

/// If there is more to say of a function than that we lack it, says it.
pub fn of_function(name: &str) -> Option<String> {
    let reason = match name {
        "timeofday" | "random" | "gen_random_uuid" => CLOCK,
        "current_setting" | "current_database" | "uid" | "jwt" => SESSION,
        "count" | "sum" | "avg" | "min" | "max" | "array_agg" | "string_agg" | "bool_and" | "bool_or" => {
            "it is an aggregate: a subquery can only be asked whether it has a row, with IN or EXISTS"
        }
        "unnest" => "it returns a set: use = ANY (array)",
        _ => return None,
    };
    Some(format!("{name}() is not supported, since {reason}"))
}

/// It runs several times for each word of a filter. `str::split` made that a fifth of the time of opening a query.
pub fn is_among(word: &str, words: &str) -> bool {
    words.contains(word) && words.as_bytes().split(|byte| *byte == b' ').any(|other| other == word.as_bytes())
}
