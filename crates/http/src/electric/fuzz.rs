//! Feeds the parsers valid input, damaged input and noise. For a long run:
//! `FUZZ_INPUTS=10000000 FUZZ_SEED=7 cargo test --release -p sv-http fuzz`

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use rand::prelude::*;
use sv_model::{Epoch, Position, TableId};
use sv_serve::{Handle, Identity};

use crate::access::parameters::Parameters;
use crate::electric::request::Mode;
use crate::stream::handle;
use crate::stream::offset::{Offset, PageToken, checksum};

fn fuzz(mut check: impl FnMut(&mut StdRng)) {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let mut random = StdRng::seed_from_u64(setting("FUZZ_SEED", 1));
    (0..setting("FUZZ_INPUTS", 100_000)).for_each(|_| check(&mut random));
}

fn number(random: &mut StdRng) -> u64 {
    random.random::<u64>() >> random.random_range(0..64)
}

fn noise(random: &mut StdRng) -> Vec<u8> {
    let length = random.random_range(0..48);
    (0..length).map(|_| *[0, 1, 0x80, 0xff, random.random()].choose(random).unwrap()).collect()
}

fn handle(random: &mut StdRng) -> Handle {
    let epoch = Epoch { number: random.random(), nonce: random.random() };
    let identity =
        Identity { epoch, query: random.random(), version: random.random(), since: Position(number(random)) };
    Handle {
        identity,
        incarnation: sv_model::Incarnation(random.random()),
        table: TableId(random.random()),
        paths: random.random(),
        seal: None,
        salt: *[0, 1, u32::MAX].choose(random).unwrap(),
    }
}

fn offset(random: &mut StdRng) -> Offset {
    let position = Position(number(random));
    match random.random_range(0..6) {
        0 => Offset::Start,
        1 => Offset::Now,
        2 | 3 => Offset::Through(position),
        _ => Offset::Within(position, Box::new(PageToken { order: random.random(), after: noise(random) })),
    }
}

fn damaged(text: &str, random: &mut StdRng) -> String {
    const SPLINTERS: [&str; 14] =
        ["_", "p", "0", "-", "+", "%", "%00", "%ff", "&", "=", "]", "\"", "é", "99999999999"];
    let mut characters: Vec<char> = text.chars().collect();
    for _ in 0..random.random_range(1..4) {
        let start = random.random_range(0..=characters.len());
        let end = characters.len().min(start + [0, 1, 1, 1000].choose(random).unwrap());
        let splinter = SPLINTERS.choose(random).filter(|_| random.random());
        characters.splice(start..end, splinter.unwrap_or(&"").chars());
    }
    characters.into_iter().collect()
}

#[test]
fn fuzz_handles() {
    fuzz(|random| {
        let (given, current) = (handle(random), handle(random));
        assert_eq!(handle::parse(&handle::text(given)), Some(given));
        let text = damaged(&handle::text(given), random);
        assert!(handle::parse(&text).is_none_or(|read| handle::text(read) == text), "{text}");
        for current in [current, Handle { salt: 0, ..given }] {
            let expired = Handle { salt: handle(random).salt, ..given };
            let next = current.after([Some(given), Some(expired)]);
            assert!(next.identity == current.identity && next != given && next != expired);
        }
    });
}

#[test]
fn fuzz_offsets() {
    fuzz(|random| {
        let given = offset(random);
        let has_position = !matches!(given, Offset::Start | Offset::Now);
        let witness = sv_model::Witness::from_number(number(random)).filter(|_| has_position);
        let text = given.text(witness);
        assert_eq!(
            (Offset::parse(&text).as_ref(), crate::stream::offset::witness(&text)),
            (Some(&given), witness)
        );
        let text = damaged(&text, random);
        if let Some(read @ Offset::Within(..)) = Offset::parse(&text) {
            assert_eq!(read, given, "{text} would skip rows");
        }
        let mut forged = noise(random);
        forged.extend(checksum(Position(7), &forged));
        Offset::parse(&format!("7_p{}", BASE64_URL_SAFE_NO_PAD.encode(forged)));
    });
}

#[test]
fn fuzz_query_strings() {
    const EXTRAS: [&str; 16] = [
        "where=a+%3D+%241",
        "params%5B1%5D=7",
        "params[2]=",
        "params[x]=1",
        "columns=%22a%22,b",
        "queryable_columns=a,%22b%22",
        "replica=full",
        "log=changes_only",
        "log=full",
        "live=true",
        "live=true&live_sse=true",
        "cursor=18446744073709551615",
        "subset__limit=1",
        "table=other",
        "secret=s",
        "app=own",
    ];
    let (mut accepted, mut refused) = (0, 0);
    fuzz(|random| {
        let mut query = format!("table=t&offset={}&handle={}", offset(random), handle::text(handle(random)));
        for _ in 0..random.random_range(0..4) {
            query = format!("{query}&{}", EXTRAS.choose(random).unwrap());
        }
        if random.random() {
            query = damaged(&query, random);
        }
        match Parameters::parse(&query).and_then(|mut read| Ok((read.shape()?, read.continuation()?))) {
            Ok((shape, continuation)) => {
                assert!(!shape.table.is_empty());
                assert!(
                    continuation.mode == Mode::CatchUp
                        || matches!(continuation.offset, Offset::Through(_) | Offset::Foreign)
                );
                accepted += 1;
            }
            Err(problem) => {
                assert_eq!(problem.into_response().status(), 400, "{query}");
                refused += 1;
            }
        }
    });
    assert!(accepted > refused / 4 && refused > accepted / 4, "{accepted} accepted, {refused} refused");
}
