//! Changes of case that depend on a letter's neighbours, or on the locale's language.

use sv_model::value::text::Casing;
use sv_model::{Collation, KeyForm, Row};

use crate::allowances::Steps;
use crate::differential::Oracle;
use crate::samples::icu;
use crate::schema::{self, libc};
use crate::sweeps::sweep;

#[tokio::test]
async fn a_sigma_beside_any_character_is_lowered_as_in_postgres_or_is_refused() {
    let oracle = Oracle::start().await;
    let builtin = Collation { provider: 'b', ..libc("PG_UNICODE_FAST") };
    for (name, collation) in [("english", icu("en-US", true)), ("pg_unicode_fast", builtin)] {
        let sql = format!(
            "SELECT word, lower(word COLLATE \"{name}\") FROM generate_series(1, 131071) code,
               unnest(ARRAY[chr(code) || 'Σ', format('ΑΣ%1$s Α%1$sΣ ΑΣ%1$sΑ', chr(code))]) word
             WHERE code NOT BETWEEN 55296 AND 57343"
        );
        let words = match oracle.ask(&sql).await {
            Err(error) if error.starts_with("42704") && name.contains('_') => continue,
            words => words.unwrap(),
        };
        let mut table = schema::table(1, "words", &["word text", "small text"]);
        table.columns[0].collation = collation;
        sweep(table, "lower(word) = small", &words);
        // A lookup by the lower case must not pass over a row that Postgres would find.
        for row in &words {
            let [word, small] = [0, 1].map(|place| row[place].as_deref().unwrap());
            assert!(
                !Casing::is_settled(small) || KeyForm::Lower(Casing::Full).derive(word) == [small],
                "{word}"
            );
        }
    }
}

#[test]
fn ordinary_greek_is_not_refused() {
    let text = "«Σ. ΟΔΟΣ», ΣΟΦΌΣ’ (ΑΣ1) ΑΣ.Α ΑΣ—ΑΣ😀";
    assert_eq!(Casing::Full.lower(text).as_deref(), Ok("«σ. οδος», σοφός’ (ας1) ασ.α ας—ας😀"));
}

#[test]
fn a_language_with_its_own_cases_is_refused_however_it_is_spelled() {
    for locale in ["tr", "TR", "Tr_tr", "tur", "TUR-TR", "aze", "AZ-Latn", "lit", "LT", "ell", "EL", "hye"] {
        assert_eq!(Casing::of(&icu(locale, true)), None, "{locale}");
    }
    for locale in
        ["tr_TR.utf8", "Turkish_Turkey.UTF-8", "Azerbaijani_Azerbaijan.utf8", "/usr/lib/locale/tr_TR.utf8"]
    {
        assert_eq!(Casing::of(&libc(locale)), None, "{locale}");
    }
    for locale in ["", "und", "EN-us", "de@collation=phonebook", "en-TR"] {
        assert_eq!(Casing::of(&icu(locale, true)), Some(Casing::Full), "{locale}");
    }
}

#[test]
fn a_letter_of_unsettled_case_is_unequal_to_a_text_that_it_could_not_become() {
    let mut table = schema::table(1, "people", &["id int4", "email text"]);
    table.columns[1].collation = libc("en_US.utf8");
    let catalog = schema::catalog([table]);
    let test = |filter: &str, value: &str| {
        let (plan, params) = schema::plan(&catalog, &schema::shape("people", filter, &[value])).unwrap();
        let row = Row::new(["1", "\u{1c90}\u{10d1}@example.com"].map(|cell| Some(cell.as_bytes())));
        plan.selects[0].matches(&row, &params, &Steps::default()).ok()
    };
    assert_eq!(test("lower(email) = $1", "ann@example.com"), Some(false));
    assert_eq!(test("upper(email) IN ($1, 'B')", "É"), Some(false));
    assert_eq!(test("lower(email) NOT IN ($1, 'b')", "é"), Some(true));
    assert_eq!(test("lower(email) NOT IN ($1, NULL)", "é"), Some(false));
    // Only the source can tell these.
    assert_eq!(test("lower(email) = $1", "\u{10d0}\u{10d1}@example.com"), None);
    assert_eq!(test("upper(right(lower(email), 3)) = $1", "COM"), None);
}
