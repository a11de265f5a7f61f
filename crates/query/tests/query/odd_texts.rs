//! Casts of whatever a row may hold, against a real Postgres.
//!
//! A named shape hides a row whose cast certainly fails, so Postgres must fail on it too. An error that is not certain is a
//! 400, which shows that a hidden row exists.

use sv_model::value::{Allowance, Evaluated, Ty, Value, cast};

use crate::differential::{Oracle, is_lenient};
use crate::samples::quote;
use crate::spellings::{characters, sequences};

const CASTS: &str = "
    CREATE FUNCTION cast_of(input text, type text, OUT value text, OUT error text) LANGUAGE plpgsql AS $$
    BEGIN
        EXECUTE format('SELECT format(''%%s'', $1::%s)', type) INTO value USING input;
    EXCEPTION WHEN OTHERS THEN error := SQLERRM;
    END $$";

fn ours<'a>(text: &'a str, ty: &Ty) -> Evaluated<Value<'a>> {
    cast::apply(Value::Text(text.into()), &Ty::Text, ty, &Allowance::new(1 << 24))
}

/// Fails on any disagreement with Postgres 15 or 18. Returns the texts that we leave undecided, for each type.
async fn compare<const N: usize>(types: [(&str, Ty); N], texts: &[String]) -> [Vec<String>; N] {
    let mut wrong = Vec::new();
    for version in [15, 18] {
        let oracle = Oracle::of_version(version).await;
        oracle.ask(CASTS).await.unwrap();
        let list = Vec::from_iter(texts.iter().map(|text| quote(text))).join(",");
        for (name, ty) in &types {
            let sql = format!("SELECT value, error FROM unnest(ARRAY[{list}]) it, cast_of(it, '{name}')");
            for (text, answer) in texts.iter().zip(oracle.ask(&sql).await.unwrap()) {
                let is_new_number =
                    text.to_lowercase().contains(['_', 'x', 'o', 'b']) && ty.element().is_number();
                let is_right = match (ours(text, ty), &answer[0], &answer[1]) {
                    (Ok(_), _, Some(error)) => version < 16 && is_new_number || is_lenient(error, version),
                    (Ok(value), theirs, None) => {
                        Value::read(ty, theirs.as_ref().unwrap()).unwrap().compare(&value).is_eq()
                    }
                    (Err(error), _, theirs) => theirs.is_some() || !error.is_certain(),
                };
                if !is_right {
                    wrong.push(format!(
                        "{text:?}::{name} is {:?}, and {answer:?} in {version}",
                        ours(text, ty)
                    ));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong[..wrong.len().min(60)].join("\n"));
    types.map(|(_, ty)| {
        Vec::from_iter(
            texts.iter().filter(|it| ours(it, &ty).is_err_and(|error| !error.is_certain())).cloned(),
        )
    })
}

#[tokio::test]
async fn a_cast_to_a_number_has_the_value_that_postgres_gives_it_or_certainly_none() {
    let mut texts = sequences(&characters("019._e-xob \x0b"), 4);
    let others = "0XfF,+0x_7fff_ffff,0x8000_0000,-0x80000000,0x1_,0x__1,0x+1,0x-1,0o777,0o8,0B11,0b2,1_000.0_1e1_0,1._0,\
        1_.0,1e_1,1e+1_0,0xé,0x1e5,0x1p3,0x1.8,nan,nano,nan(1),nan(a_b),-inf,in_f,1e39,1e-46,1e309,0xffffffffffffffffff,\x0bt\x0b";
    texts.extend(others.split(',').map(String::from));
    let types = [
        ("int4", Ty::Int4),
        ("bool", Ty::Bool),
        ("numeric", Ty::Numeric),
        ("float4", Ty::Float4),
        ("float8", Ty::Float8),
    ];
    let [integers, booleans, numerics, floats @ ..] = compare(types, &texts).await;
    assert_eq!([integers, booleans].concat(), [""; 0]);
    assert!(numerics.iter().all(|it| it.contains("e ") || it.contains("e\x0b")), "{numerics:?}");
    let needs_c = |it: &String| it.starts_with("nan(") || it.contains("0x") && it.contains(['.', 'p']);
    assert!(floats.concat().iter().all(needs_c), "{floats:?}");
}

#[tokio::test]
async fn a_cast_to_a_time_certainly_fails_only_where_postgres_fails() {
    let words =
        [" ", "-", "+", "/", ":", ".", "@", "P", "T", "j", "z", "a", "day", "jan", "mon", "ago", "now"];
    let mut texts = sequences(&words, 3);
    for year in ["0000", "1900", "2023", "2024", "0001"] {
        for date in ["00-00", "00-01", "01-00", "02-28", "02-29", "02-30", "04-31", "12-31", "13-01"] {
            let ends = ["", " 00:00:00", "T10:00:00Z", " BC", " 10:00 bc", " epoch", " today", "1", "-05"];
            texts.extend(ends.map(|end| format!("{year}-{date}{end}")));
        }
    }
    let others = ["allballs", "Tomorrow utc", "+infinity", "zulu", "Jan 5 2024", "P-inf", "PTT"];
    let junk = ["", "n/a", "TBD", "Pending", "非", "0000-00-00 00:00:00", "2023-02-29"];
    texts.extend(others.into_iter().chain(junk).map(String::from));
    let types = [
        ("date", Ty::Date),
        ("timestamptz", Ty::Timestamptz),
        ("time", Ty::Time),
        ("interval", Ty::Interval),
    ];
    let [dates, instants, ..] = compare(types, &texts).await;
    assert!(!dates.iter().chain(&instants).any(|it| junk.contains(&&**it)));
}

#[tokio::test]
async fn a_cast_to_jsonb_or_an_array_certainly_fails_only_where_postgres_fails() {
    let parts = ["{", "}", "[", "]", "\"", ",", " ", "\x0b", "0x1", "1", "a", "\"a\":", "\\u0000", "\\ud800"];
    let mut texts = sequences(&parts, 3);
    texts.extend(
        ["{0xff,1_0}", "[0:1]={1,0b1}", "{1,top}", "{\"a\":1,\"a\":2}", "1e999", "01"].map(String::from),
    );
    let [json, arrays] =
        compare([("jsonb", Ty::Jsonb), ("int4[]", Ty::Array(Ty::Int4.into()))], &texts).await;
    assert_eq!(json, ["1e999"]);
    assert!(arrays.iter().all(|it| it.contains(['{', '[']) && !it.contains("0xff")), "{arrays:?}");
}

#[tokio::test]
async fn an_escape_in_an_array_or_a_reserved_key_in_jsonb_is_no_certain_failure() {
    let texts = [
        r"{Jan\ 5\ 2024}",
        r"{0x\1}",
        r"{-\1}",
        r#"{"$serde_json::private::RawValue": 1}"#,
        r#"[{"\u0024serde_json::private::RawValue": "x"}]"#,
    ];
    let [dates, integers] = [Ty::Date, Ty::Int4].map(|it| Ty::Array(it.into()));
    compare([("date[]", dates), ("int4[]", integers), ("jsonb", Ty::Jsonb)], &texts.map(String::from)).await;
}
