//! Text in the orders of libc and ICU, against a real Postgres of each version.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::prelude::*;
use sv_collation::{Mismatch, reproduce, unicode_order};
use sv_model::collation::{CollationId, CollationReport};
use sv_model::{Catalog, Order, Row, SortColumn, SortType, TableId};
use sv_postgres::{Config, Describer};
use sv_query::{CollationChoice, Collations, KnownCollation, KnownCollations, OrderBy, Query};
use sv_testbed::libraries::{self, rerun_with_libraries};

use crate::differential::{Findings, Oracle, Round};
use crate::generate::Generator;
use crate::samples::{Kind, SAMPLES, quote};
use crate::schema::shape;
use crate::setting;

const LIBC: &[&str] = &["--locale=en_US.UTF-8"];
const ICU: &[&str] = &["--locale=C.UTF-8", "--locale-provider=icu", "--icu-locale=sv-SE"];

/// Each with the first version of Postgres that has it. Only a superuser can add to `pg_catalog`.
const DEFINITIONS: [(u32, &str); 12] = [
    (15, "locale = 'en_US.UTF-8'"),
    (15, "locale = 'sv_SE.UTF-8'"),
    (15, "locale = 'cs_CZ.UTF-8'"),
    (15, "locale = 'C.UTF-8'"),
    (15, "provider = icu, locale = 'und'"),
    (15, "provider = icu, locale = 'de-u-co-phonebk'"),
    (15, "provider = icu, locale = 'en-u-kn-true-ka-shifted'"),
    (15, "provider = icu, locale = 'und-u-ks-level1'"),
    (15, "provider = icu, locale = 'ja@colCaseFirst=upper'"),
    (16, "provider = icu, locale = 'cs', rules = '&z < a <<< A'"),
    (17, "provider = builtin, locale = 'C.UTF-8'"),
    (18, "provider = builtin, locale = 'PG_UNICODE_FAST'"),
];

async fn describer(oracle: &Oracle) -> Describer {
    Describer::open(&Config::new(oracle.url())).await.unwrap()
}

async fn define(oracle: &Oracle, name: &str, definition: &str) -> CollationReport {
    oracle.ask(&format!("CREATE COLLATION pg_catalog.{name} ({definition})")).await.unwrap();
    describer(oracle).await.collation(&CollationId::Predefined(name.into())).await.unwrap()
}

/// Short strings that often share a beginning, of ASCII, of several alphabets, or of any code points.
fn random_text(random: &mut StdRng) -> String {
    let near = [
        0x20..0x7f,
        0x61..0x69,
        0xa0..0x250,
        0x300..0x310,
        0x370..0x500,
        0x2000..0x2070,
        0x3040..0x3100,
        0x1f600..0x1f650,
    ];
    let ranges = [&near[..2], &near, &[0x61..0x63, 1..0x3000, 1..0x110000]].choose(random).unwrap().to_vec();
    let codes = (0..random.random_range(0..7))
        .map(|_| ranges.choose(random).cloned().map(|it| random.random_range(it)));
    codes.flatten().filter_map(char::from_u32).collect()
}

#[tokio::test]
async fn random_text_sorts_as_in_postgres_in_every_kind_of_collation() {
    if rerun_with_libraries().unwrap() {
        return;
    }
    for version in 15..=18 {
        let oracle = Oracle::with_locale(version, LIBC, libraries::environment().unwrap()).await;
        let random = &mut StdRng::seed_from_u64(version.into());
        let texts = Vec::from_iter((0..setting("SV_QUERY_TEXTS", 5000)).map(|_| quote(&random_text(random))));
        oracle
            .ask(&format!("CREATE TABLE t AS SELECT unnest(ARRAY[{}]) AS text", texts.join(",")))
            .await
            .unwrap();
        for (number, (_, definition)) in DEFINITIONS.iter().filter(|it| it.0 <= version).enumerate() {
            let report = define(&oracle, &format!("c{number}"), definition).await;
            let order = reproduce(&report).unwrap_or_else(|why| panic!("{definition} on {version}: {why}"));
            assert_eq!(order.is_bytewise(), definition.contains("C.UTF-8") || definition.contains("builtin"));
            let sorted =
                oracle.ask(&format!("SELECT text FROM t ORDER BY text COLLATE c{number}")).await.unwrap();
            let sorted = Vec::from_iter(sorted.into_iter().flatten().flatten());
            // Distant pairs too, since neighbours that are in order prove the rest only if the order is total.
            for (a, b) in [1, 7, 1000].into_iter().flat_map(|gap| sorted.iter().zip(&sorted[gap..])) {
                let expected = if a == b { [true, true] } else { [false, false] };
                let found = [order.compare(a, b).is_ge(), order.compare(b, a).is_le()];
                assert_eq!(found, expected, "{a:?} and {b:?} with {definition} on {version}");
            }
        }
    }
}

#[tokio::test]
async fn a_library_must_have_the_sources_version_and_its_order_of_the_sample() {
    if rerun_with_libraries().unwrap() {
        return;
    }
    let oracle = Oracle::with_locale(18, LIBC, libraries::environment().unwrap()).await;
    let english = define(&oracle, "english", "locale = 'en_US.UTF-8'").await;
    let czech = define(&oracle, "czech", "locale = 'cs_CZ.UTF-8'").await;
    let root = define(&oracle, "root", "provider = icu, locale = 'und'").await;
    let tailored = define(&oracle, "tailored", "provider = icu, locale = 'und', rules = '&h < ch'").await;
    let mismatch = |report: &CollationReport, change: &dyn Fn(&mut CollationReport)| {
        let mut report = report.clone();
        change(&mut report);
        reproduce(&report).unwrap_err()
    };
    let older = |report: &mut CollationReport| report.version = Some("2.17".into());
    assert!(matches!(mismatch(&english, &older), Mismatch::GlibcVersion { .. }));
    assert_eq!(mismatch(&root, &older), Mismatch::NoIcu("2.17".into()));
    assert_eq!(mismatch(&english, &|it| it.sample_order = czech.sample_order), Mismatch::SortsDifferently);
    assert_eq!(mismatch(&root, &|it| it.sample_order = tailored.sample_order), Mismatch::SortsDifferently);
    assert_eq!(mismatch(&english, &|it| it.version = None), Mismatch::Unversioned);
    assert_eq!(mismatch(&english, &|it| it.sample_order = None), Mismatch::Encoding);
    for name in ["xx_YY.UTF-8", "", "/usr/lib/locale/C.utf8"] {
        assert_eq!(
            mismatch(&english, &|it| it.collation.order = name.into()),
            Mismatch::NoLocale(name.into())
        );
    }
}

/// A sort panics if its order is not transitive, and in some collations ICU's comparison is not.
#[tokio::test]
async fn rows_are_in_a_total_order_even_if_they_differ_in_marks_and_ignorable_characters() {
    if rerun_with_libraries().unwrap() {
        return;
    }
    let oracle = Oracle::with_locale(18, LIBC, libraries::environment().unwrap()).await;
    let mut texts = vec![String::new(), "ê".into(), "1".into(), "-".into()];
    for place in 0..84 {
        texts.extend(['\u{301}', '\u{300}', '\u{ad}', '0'].map(|next| format!("{}{next}", texts[place])));
    }
    let others = ["'fr-CA'", "'th'", "'en-u-kn-true'", "'und', rules = '[backwards 2]'"];
    let others = others.map(|locale| format!("provider = icu, locale = {locale}"));
    let mut orders = vec![unicode_order()];
    for definition in DEFINITIONS.iter().map(|it| it.1).chain(others.iter().map(String::as_str)) {
        orders.push(reproduce(&define(&oracle, &format!("c{}", orders.len()), definition).await).unwrap());
    }
    for order in orders {
        let ty = SortType::Collated { order: order.clone(), is_padded: false };
        let by = Order { columns: vec![SortColumn { slot: 0, ty, descending: false, nulls_first: false }] };
        let key = |text: &str| by.key(&Row::new([Some(text.as_bytes())])).unwrap();
        let keys = Vec::from_iter(texts.iter().map(|text| key(text)));
        // An order is transitive exactly if no two items come after equally many others.
        let ranks = keys.iter().map(|key| keys.iter().filter(|other| *other < key).count());
        assert_eq!(BTreeSet::from_iter(ranks).len(), keys.len(), "{order:?}");

        let words = ["cote", "coté", "côte", "côté", "co-te", "Cote", "cote 9", "cote 10", ""];
        for (a, b) in words.iter().flat_map(|a| words.map(|b| (a, b))) {
            assert_eq!(key(a).cmp(&key(b)), order.compare(a, b), "{a} and {b} in {order:?}");
        }
    }
}

/// Long texts are sorted by keys and short ones by comparisons, so the two must agree.
#[tokio::test]
async fn long_texts_are_sorted_as_they_compare_and_only_those_of_over_a_mebibyte_are_refused() {
    if rerun_with_libraries().unwrap() {
        return;
    }
    let oracle = Oracle::with_locale(18, LIBC, libraries::environment().unwrap()).await;
    let mut orders = vec![unicode_order()];
    for definition in DEFINITIONS.iter().map(|it| it.1).chain(["provider = icu, locale = 'fr-CA'"]) {
        orders.push(reproduce(&define(&oracle, &format!("c{}", orders.len()), definition).await).unwrap());
    }
    let random = &mut StdRng::seed_from_u64(1);
    let paddings = ["x".repeat(250), "é".repeat(130), "\u{1}".repeat(254), "Ab 1-".repeat(50)];
    let mut texts = vec![String::new()];
    for _ in 0..setting("SV_QUERY_TEXTS", 5000) / 5 {
        let [text, other] = [(); 2].map(|()| random_text(random));
        let (padding, mark) =
            (paddings.choose(random).unwrap(), ["\u{301}", "\u{300}", "\u{1}", "-"].choose(random).unwrap());
        for text in [text.clone(), text.to_uppercase(), format!("{mark}{text}"), format!("{text}{mark}")] {
            texts.extend([
                format!("{padding}{text}{other}"),
                format!("{text}{other}{padding}"),
                text + &other,
            ]);
        }
    }
    for order in orders.into_iter().filter(|order| !order.is_bytewise()) {
        let ty = SortType::Collated { order: order.clone(), is_padded: false };
        let by = Order { columns: vec![SortColumn { slot: 0, ty, descending: false, nulls_first: false }] };
        let key = |text: &str| by.key(&Row::new([Some(text.as_bytes())]));
        let mut sorted = Vec::from_iter(texts.iter().map(|text| (key(text).unwrap(), text)));
        sorted.sort();
        for ((_, a), (_, b)) in [1, 7].into_iter().flat_map(|gap| sorted.iter().zip(&sorted[gap..])) {
            assert!(order.sort(a, b).is_le(), "{a:?} and {b:?} in {order:?}");
        }
        let longest = "a".repeat(1 << 20);
        assert!(key(&longest).is_ok() && key(&(longest + "a")).is_err(), "{order:?}");
    }
}

#[tokio::test]
async fn so_are_those_on_which_icus_keys_disagree_with_its_comparisons() {
    if rerun_with_libraries().unwrap() {
        return;
    }
    let oracle = Oracle::with_locale(18, LIBC, libraries::environment().unwrap()).await;
    for (name, locale, a, b) in [
        ("identic", "und-u-ks-identic", "\u{300}\u{1d165}\u{1d165}", "\u{1d165}\u{300}"),
        ("vietnamese", "vi", "a\u{344}\u{1d165}\u{344}", "aå"),
    ] {
        let report = define(&oracle, name, &format!("provider = icu, locale = '{locale}'")).await;
        let [a, b] = [a, b].map(|it| it.to_string() + &"1".repeat(300));
        let is_less = oracle.ask(&format!("SELECT '{a}' < '{b}' COLLATE {name}")).await.unwrap();
        let [a, b] = [a, b].map(|text| key_in(&report, &text));
        assert_eq!(is_less[0][0].as_deref() == Some("t"), a < b, "{locale}");
    }

    // ICU never finishes the key of this text, unless it is given it in NFD.
    let thai = define(&oracle, "thai", "provider = icu, locale = 'th'").await;
    assert!(key_in(&thai, "1и\u{344}\u{1d165}\u{344}") > key_in(&thai, "1"));
}

fn key_in(report: &CollationReport, text: &str) -> sv_model::SortKey {
    let ty = SortType::Collated { order: reproduce(report).unwrap(), is_padded: false };
    let by = Order { columns: vec![SortColumn { slot: 0, ty, descending: false, nulls_first: false }] };
    by.key(&Row::new([Some(text.as_bytes())])).unwrap()
}

#[tokio::test]
async fn only_text_that_a_library_would_take_quadratic_time_over_is_refused() {
    if rerun_with_libraries().unwrap() {
        return;
    }
    let oracle = Oracle::with_locale(18, LIBC, libraries::environment().unwrap()).await;
    let libc = reproduce(&define(&oracle, "english", "locale = 'en_US.UTF-8'").await).unwrap();
    let icu = reproduce(&define(&oracle, "root", "provider = icu, locale = 'und'").await).unwrap();
    for (unit, is_slow_in_libc, is_slow_in_icu) in [
        ("Some words, 123. ", false, false),
        ("é я 漢字、ひらがな ไทย", false, false),
        ("😀 1", true, false),
        ("\u{20000}", true, false),
        ("\u{301}\u{323}", true, true),
        ("\u{f71}\u{f73}", false, true),
    ] {
        let (short, long) = (unit.repeat(2000 / unit.len()), format!("a{}", unit.repeat(5000)));
        for (order, is_slow) in
            [(&libc, is_slow_in_libc), (&icu, is_slow_in_icu), (&unicode_order(), is_slow_in_icu)]
        {
            assert_eq!(
                (order.check(&short), order.check(&long).is_err()),
                (Ok(()), is_slow),
                "{unit} in {order:?}"
            );
        }
    }
}

/// The collations that the random queries name, beside those of their columns.
const NAMES: [&str; 6] = ["C", "default", "ucs_basic", "cs-x-icu", "und-x-icu", "czech"];

/// Gives the catalog's columns their real collations, and proves every order.
async fn learn_collations(oracle: &Oracle, catalogs: [&mut Catalog; 2]) -> KnownCollations {
    let mut source = describer(oracle).await;
    let described = source.table(&catalogs[0].tables[&TableId(1)].name).await.unwrap();
    for table in catalogs.into_iter().flat_map(|catalog| catalog.tables.values_mut()) {
        let columns = Arc::make_mut(table).columns.iter_mut().zip(&described.columns);
        columns.for_each(|(column, real)| column.collation = real.collation.clone());
    }
    let (mut known, own) = (KnownCollations::default(), described.columns.iter().map(|it| it.collation.oid));
    for id in own.map(CollationId::Oid).chain(NAMES.map(|name| CollationId::Predefined(name.into()))) {
        if !known.contains_key(&CollationChoice::Source(id.clone())) {
            let report = source.collation(&id).await.unwrap();
            let found = KnownCollation {
                order: Ok(reproduce(&report).unwrap_or_else(|why| panic!("{report:?}: {why}"))),
                collation: report.collation,
            };
            Arc::make_mut(&mut known).insert(CollationChoice::Source(id), found);
        }
    }
    known
}

fn random_collation(random: &mut StdRng) -> String {
    format!(" COLLATE \"{}\"", NAMES.choose(random).unwrap())
}

/// A filter that orders text in one of the ways that SQL has.
fn ordering_filter(generator: &mut Generator) -> String {
    let templates = [
        "(T) < (T)",
        "(T) >= (T)",
        "(T) BETWEEN (T) AND (T)",
        "(T) NOT BETWEEN (T) AND (T)",
        "((T), (T)) > ((T), (T))",
        "greatest((T), (T)) = (T)",
        "least((T), (T), (T)) < (T)",
        "(T) <= ANY (A)",
        "(T) > ALL (A)",
        "(A) < (A)",
        "greatest((A), (A)) = (A)",
        "i2 IN (SELECT i2 FROM x WHERE (T) < (T))",
        "(SELECT t FROM x WHERE id = 1) > 'a'",
        "b AND (T) > 'a' AND i4 IN (0, 1, 2)",
    ];
    let mut filter = String::new();
    for letter in templates.choose(&mut generator.random).unwrap().split_inclusive(')') {
        let depth = generator.random.random_range(0..=2);
        filter += &match (letter.strip_suffix("(T)"), letter.strip_suffix("(A)")) {
            (Some(before), _) => format!("{before}({})", generator.expression(Kind::Text, depth)),
            (_, Some(before)) => format!("{before}({})", generator.expression(Kind::Texts, depth)),
            _ => letter.into(),
        };
    }
    filter.replace(" COLLATE \"C\"", &random_collation(&mut generator.random))
}

#[tokio::test]
async fn filters_and_order_by_derive_the_collation_that_postgres_does() {
    if rerun_with_libraries().unwrap() {
        return;
    }
    let mut findings = Findings::default();
    for (version, locale) in [(15, ICU), (16, LIBC), (17, ICU), (18, LIBC)] {
        let oracle = Oracle::with_locale(version, locale, libraries::environment().unwrap()).await;
        define(&oracle, "czech", "locale = 'cs_CZ.UTF-8'").await;
        let first = (setting("SV_QUERY_SEED", 0) << 32) + (u64::from(version) << 24);
        let mut round = Round::new(&oracle, first, &mut findings).await;
        round.collations = learn_collations(&oracle, [&mut round.catalog, &mut round.unhinted]).await;
        for seed in first..first + setting("SV_QUERY_FILTERS", 3200) / 4 {
            let mut generator = Generator::new(seed);
            round.check(&ordering_filter(&mut generator), &generator.params).await;
        }
        check_order_by(&oracle, &round, &mut StdRng::seed_from_u64(first)).await;
    }
    findings.conclude(&["filters that split the rows", "selects that are keyed"]);
}

async fn check_order_by(oracle: &Oracle, round: &Round<'_>, random: &mut StdRng) {
    let (table, mut rows) = (&round.catalog.tables[&TableId(1)], round.rows[&TableId(1)].clone());
    let is_ordered = |name: &&str| ["t", "v", "ch", "tc", "icu", "i2"].contains(name);
    let columns = Vec::from_iter(SAMPLES.iter().map(|sample| sample.name).filter(is_ordered));
    for _ in 0..100 {
        let items = [(); 3].map(|()| {
            let column = columns.choose(random).unwrap();
            let collation =
                if *column != "i2" && random.random() { random_collation(random) } else { "".into() };
            format!(
                "{column}{collation}{}",
                ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"].choose(random).unwrap()
            )
        });
        let text = items[..random.random_range(1..=3)].join(", ");
        let order =
            OrderBy::parse(&text).unwrap().bind(table, &Collations::new(round.collations.clone())).unwrap();
        rows.sort_by_cached_key(|row| order.key(row).unwrap());
        let ours = Vec::from_iter(rows.iter().map(|row| String::from_utf8_lossy(row.cell(0).unwrap())));
        let theirs = oracle.ask(&format!("SELECT id FROM a ORDER BY {text}, id")).await.unwrap();
        assert_eq!(ours, Vec::from_iter(theirs.into_iter().flatten().flatten()), "{text}");

        // A read seeks to the filter's bounds, which may be in another collation than the order.
        let column = text.split([' ', ',']).next().unwrap();
        let collation = if random.random() { random_collation(random) } else { "".into() };
        let sign = ["<", "<=", "=", ">=", ">"].choose(random).unwrap();
        let filter = format!("{column}{collation} {sign} '{}'", ["a", "B", "é", "1"].choose(random).unwrap());
        let query = Query::parse(&shape("a", &filter, &[])).unwrap();
        let Ok((plan, params)) = query.plan(&round.catalog, &Collations::new(round.collations.clone()))
        else {
            continue;
        };
        let [from, to] = plan.selects[0].bounds(&order, &params).map(|edge| edge.key(&order).unwrap());
        for id in oracle.ids("a", &filter).await.unwrap() {
            let key = order.key(&round.rows[&TableId(1)][id]).unwrap();
            assert!(from <= key && key < to, "{filter} has row {id} outside its bounds in {text}");
        }
    }
}
