//! Every way to spell a constant, an operator or a gap between tokens, against a real Postgres.
//!
//! The spellings are enumerated and not drawn at random. Whatever we accept, Postgres must accept and give the
//! same value for.

use rand::prelude::*;
use sv_model::{Catalog, Row};

use crate::differential::{Oracle, is_lenient};
use crate::model::Model;
use crate::samples::{self, SAMPLES, quote};
use crate::schema;

/// Each expression's text, or else its error, in one round trip.
const VALUES: &str = "
    CREATE FUNCTION value_of(expression text, OUT value text, OUT error text) LANGUAGE plpgsql AS $$
    BEGIN
        EXECUTE format(E'SELECT (%s\\n)::text FROM (SELECT (NULL::a).*) a', expression) INTO value;
    EXCEPTION WHEN OTHERS THEN error := encode(textsend(SQLERRM), 'escape');
    END $$";

/// Whether the filter is true, if it is accepted. The row is all NULL.
fn verdict(catalog: &Catalog, filter: &str, params: &[&str]) -> Option<bool> {
    let (plan, params) = schema::plan(catalog, &schema::shape("a", filter, params)).ok()?;
    let rows = [(plan.table.id, vec![Row::default()])];
    Some(Model::run(&plan, &params, &rows.into()).answers == [Ok(true)])
}

fn agrees(catalog: &Catalog, expression: &str, value: Option<&str>) -> bool {
    let Some(value) = value else {
        return verdict(catalog, &format!("({expression}\n) IS NULL"), &[]) == Some(true);
    };
    // Some types cannot be cast to text, and an array of jsonb cannot be compared either.
    let tests = [
        format!("({expression}\n)::text = $1"),
        format!("({expression}\n) = $1"),
        format!("({expression}\n)[1] = ($1::jsonb[])[1]"),
    ];
    tests.iter().find_map(|test| verdict(catalog, test, &[value])) == Some(true)
}

/// Postgres 15 and 18, or the versions in `SV_POSTGRES_VERSIONS`. Returns what the last accepts and we refuse.
async fn compare(expressions: Vec<String>, wants_refusals: bool) -> Vec<String> {
    let mut refused = Vec::new();
    for version in std::env::var("SV_POSTGRES_VERSIONS").unwrap_or("15,18".into()).split(',') {
        refused = compare_on(version.parse().unwrap(), expressions.clone(), wants_refusals).await;
    }
    refused
}

/// Fails on any disagreement. Unless it `wants_refusals`, it asks Postgres only about what we accept.
async fn compare_on(version: u32, mut expressions: Vec<String>, wants_refusals: bool) -> Vec<String> {
    let (oracle, catalog) = (Oracle::of_version(version).await, samples::catalog(0));
    oracle.fill(&mut StdRng::seed_from_u64(0)).await;
    oracle.ask(VALUES).await.unwrap();
    let is_accepted =
        |expression: &String| verdict(&catalog, &format!("({expression}\n) IS NULL"), &[]).is_some();
    expressions.sort();
    expressions.dedup();
    let tried = expressions.len();
    expressions.retain(|expression| wants_refusals || is_accepted(expression));
    let (mut agreed, mut wrong, mut refused) = (0, Vec::new(), Vec::new());
    for expressions in expressions.chunks(1000) {
        let list = expressions.iter().map(|expression| quote(expression)).collect::<Vec<_>>().join(",");
        let sql = format!("SELECT value, error FROM unnest(ARRAY[{list}]) expression, value_of(expression)");
        for (expression, answer) in expressions.iter().zip(oracle.ask(&sql).await.unwrap()) {
            match (is_accepted(expression), answer[0].as_deref(), &answer[1]) {
                (false, _, Some(_)) => {}
                (false, _, None) => refused.push(expression.clone()),
                (true, value, None) if agrees(&catalog, expression, value) => agreed += 1,
                (true, value, None) => wrong.push(format!("WRONG {expression:?} is {value:?} in Postgres")),
                (true, _, Some(error))
                    if is_lenient(error, version) || is_documented(expression, error, version) => {}
                (true, _, Some(error)) => wrong.push(format!("only we accept {expression:?}: {error:?}")),
            }
        }
    }
    println!(
        "{tried} spellings on Postgres {version}: {agreed} agree, {} do not, and only we refuse {}",
        wrong.len(),
        refused.len()
    );
    wrong.sort_by_key(|finding| (!finding.starts_with("WRONG"), finding.len()));
    assert!(wrong.is_empty(), "{}", wrong[..wrong.len().min(60)].join("\n"));
    assert!(agreed > 100);
    refused
}

/// What the documents say that we accept, although Postgres, or an older Postgres, does not.
fn is_documented(expression: &str, error: &str, version: u32) -> bool {
    let is_new_number = ["_", "0x", "0o", "0b"].iter().any(|mark| expression.to_lowercase().contains(mark));
    version < 16 && is_new_number && error.starts_with("trailing junk after numeric literal")
        || error.starts_with("operator does not exist") && error.contains(" == ")
}

/// Every sequence of up to `longest` of the parts.
pub fn sequences(parts: &[&str], longest: usize) -> Vec<String> {
    let mut all = vec![String::new()];
    for _ in 0..longest {
        let longer = all.iter().flat_map(|start| parts.iter().map(move |part| format!("{start}{part}")));
        all = longer.chain([String::new()]).collect();
    }
    all
}

pub fn characters(text: &str) -> Vec<&str> {
    text.split_inclusive(|_| true).collect()
}

#[tokio::test]
async fn every_string_constant_has_the_value_that_postgres_gives_it() {
    let mut insides: Vec<String> =
        (1..=0x17f_u32).filter_map(char::from_u32).map(|it| format!("a\\{it}b")).collect();
    insides.extend((0..0o1000).map(|code| format!("\\{code:o}8")));
    insides.extend((0..0x100).flat_map(|code| [format!("\\x{code:x}g"), format!("\\x{code:02X}0")]));
    let pieces = [
        "\\",
        "\\\\",
        "''",
        "\\'",
        "\n",
        "é",
        "1",
        "\\1",
        "\\x",
        "\\xc3",
        "\\xa9",
        "\\303",
        "\\251",
        "\\u00e9",
        "\\u0000",
        "\\u00e",
        "\\u+0e9",
        "\\ud83d",
        "\\ude00",
        "\\U0000D83D",
        "\\U0001F600",
        "\\U00110000",
        "\\00e9",
        "\\d83d",
        "\\de00",
        "\\+01F600",
        "\\+00D83D",
        "\\0000",
        "!00e9",
        "!!",
        "'\n'",
        "' '",
    ];
    insides.extend(sequences(&pieces, 2));
    let forms = |inside: &String| {
        ["'_'", "E'_'", "e'_'", "U&'_'", "u&'_' UESCAPE '!'", "$$_$$", "$a$_$a$"]
            .map(|form| form.replace('_', inside))
    };
    let mut constants: Vec<String> = insides.iter().flat_map(forms).collect();
    let gaps = sequences(&[" ", "\t", "\n", "\r", "\x0c", "--", "--a'", "/**/"], 3);
    constants.extend(gaps.iter().flat_map(|gap| [format!("'a'{gap}'\\n'"), format!("E'\\xc3'{gap}'\\xa9'")]));
    constants.extend(
        sequences(&["$", "$$", "$a$", "$A$", "$é$", "$a1$", "$_$", "a", "'"], 4)
            .iter()
            .map(|it| format!("${it}$")),
    );
    constants.extend((1..128_u8).map(|code| format!("U&'{0}0041' UESCAPE '{0}'", code as char)));
    constants.extend(
        ["U&'!0041' uescape/**/E'\\x21'", "U&'!0041' UESCAPE '!!'", "U&'!0041' UESCAPE $$!$$"]
            .map(String::from),
    );
    let mut refused = compare(constants, true).await;
    // These depend on the server's version and encoding.
    refused.retain(|constant| !["\\v", "\\xc3", "\\303"].iter().any(|escape| constant.contains(escape)));
    assert_eq!(refused, [""; 0]);
}

#[tokio::test]
async fn every_number_has_the_value_and_type_that_postgres_gives_it() {
    let mut numbers = sequences(&characters("019._eE+-xob"), 4);
    let bounds =
        ["2147483647", "2147483648", "9223372036854775807", "9223372036854775808", "00000000002147483647"];
    let others = [
        "0x7fff_ffff",
        "0X80000000",
        "0x_8000_0000_0000_0000",
        "0o777",
        "0B11",
        "1_000.0_1e1_0",
        "1L",
        "1e400",
    ];
    numbers.extend(bounds.iter().chain(&others).map(|number| number.to_string()));
    // Division and overflow show the type.
    let uses = |number: &String| {
        ["_", "-_", "_/2", "-_ - 1", "_ + 1", "1=_or true"].map(|form| form.replace('_', number))
    };
    compare(numbers.iter().flat_map(uses).collect(), false).await;
    let accepted =
        others[..6].iter().filter_map(|it| verdict(&samples::catalog(0), &format!("{it} > 0"), &[]));
    assert_eq!(accepted.count(), 6);
}

#[tokio::test]
async fn every_run_of_symbols_splits_into_the_operators_that_postgres_finds() {
    let runs = sequences(&characters("+-*/<>=~!@#%^&|`? "), 3);
    let operands = [
        ("7", "2"),
        ("'a'::text", "'a'"),
        ("'[1]'::jsonb", "0"),
        ("'{\"a\": 1}'::jsonb", "'{a}'"),
        ("ARRAY[1]", "'{1}'"),
    ];
    let between = |run: &String| operands.map(|(left, right)| format!("{left}{run}{right}"));
    let mut expressions: Vec<String> = runs.iter().flat_map(between).collect();
    expressions.extend(runs.iter().map(|run| format!("{run}2")));
    let comments = sequences(&["/*", "*/", "/", "*", "--", "-", "+", "+1", "\n", "\r"], 4);
    expressions.extend(comments.iter().flat_map(|run| [format!("7{run}+2"), format!("7<{run}8")]));
    let characters = (1..0x100).chain(0x2000..0x2030).chain([0x3000, 0xfeff]).filter_map(char::from_u32);
    expressions.extend(characters.flat_map(|it| {
        [format!("7{it}+2"), format!("7+{it}2"), format!("7 --{it}+2"), format!("NOT{it}true")]
    }));
    compare(expressions, false).await;
}

#[tokio::test]
async fn every_value_that_is_one_edit_from_a_valid_one_is_read_as_postgres_reads_it() {
    let edits: Vec<&str> =
        characters("09 \t\x0b\x0c\u{a0}+-._:,/\\\"{}[]eETZxP").into_iter().chain([""]).collect();
    let mut casts = Vec::new();
    for sample in SAMPLES.iter().filter(|sample| !["text", "varchar", "json"].contains(&sample.ty)) {
        for value in sample.values {
            for (place, letter) in value.char_indices().chain([(value.len(), ' ')]) {
                for rest in [&value[place..], value.get(place + letter.len_utf8()..).unwrap_or_default()] {
                    let edited = edits.iter().map(|edit| quote(&format!("{}{edit}{rest}", &value[..place])));
                    casts.extend(edited.map(|text| format!("{text}::{}", sample.ty)));
                }
            }
        }
    }
    compare(casts, false).await;
}

#[tokio::test]
async fn every_name_of_a_type_means_what_it_does_in_postgres() {
    let names = "bool,boolean,int2,smallint,int,int4,integer,int8,bigint,int16,int64,numeric,decimal,dec,numeric(2),real,\
        float,float4,float8,float(3),double,double precision,text,varchar,varchar(1),character varying,char varying,char,\
        character,bpchar,nchar,name,uuid,date,time,time(0),time with time zone,time without time zone,timetz,timestamp,\
        timestamp(0),timestamptz,timestamp with time zone,timestamp without time zone,interval,interval day,json,jsonb,mood";
    let values = [
        "'1'",
        "'16777217.5 '",
        "'12:00:00.5+02'",
        "'2024-01-01 12:00:00.5+02'",
        "'ok'",
        "E'\\x31'",
        "$$1$$",
        "'{1}'",
    ];
    let mut casts = Vec::new();
    for name in names.split(',') {
        let forms = ["_", "\"_\"", "pg_catalog._", "public._", "_[]", "_[2]", "_[][]", "_ ARRAY", "_()"];
        for name in forms.map(|form| {
            form.replace("._", &format!(".{name}")).replacen('_', name, usize::from(!form.contains('.')))
        }) {
            for name in [name.to_uppercase(), name] {
                let each = |value| {
                    [
                        format!("{value}::{name}"),
                        format!("CAST({value} AS {name})"),
                        format!("{name} {value}"),
                    ]
                };
                casts.extend(values.into_iter().flat_map(each));
            }
        }
    }
    casts.extend(
        ["INTERVAL '1' DAY", "INTERVAL '1 day' + INTERVAL '1 hour'", "N'a '", "B'1'", "X'a'"]
            .map(String::from),
    );
    compare(casts, false).await;
}
