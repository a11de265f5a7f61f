//! Changing the case of text, and `LIKE`.

use std::sync::LazyLock;

use crate::Collation;
use serde::{Deserialize, Serialize};

use super::{Allowance, Evaluated};
use crate::{EvalError, Key};

pub const UNSETTLED: EvalError =
    EvalError("the case of a letter in the text depends on the source's version of Unicode");

const TOO_COSTLY: EvalError = EvalError("the LIKE pattern is too costly to match against the text");
/// A `LIKE` may take this many steps for each byte of text and pattern, plus a fixed allowance.
const LIKE_STEPS_PER_BYTE: usize = 64;
const LIKE_SPARE_STEPS: usize = 1 << 16;

fn is_c(locale: &str) -> bool {
    matches!(locale, "C" | "POSIX")
}

fn is_utf8(locale: &str) -> bool {
    locale.to_ascii_lowercase().replace('-', "").ends_with(".utf8")
}

/// The rules by which `lower` and `upper` change letters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Casing {
    Ascii,
    /// Unicode's one-to-one mapping, as libc has it.
    Simple,
    /// Unicode's full mapping, in which `ß` becomes `SS`.
    Full,
}

impl Casing {
    /// Returns the rules of a collation, or `None` for a language such as Turkish that has rules of its own.
    pub fn of(collation: &Collation) -> Option<Casing> {
        let (locale, encoding) = collation.case_and_encoding();
        // ICU takes a language in either case, and by its code of two letters or of three. Windows has whole names.
        let language = locale.split(['_', '-', '.', '@']).next().unwrap_or_default().to_ascii_lowercase();
        let is_turkic = ["tr", "tur", "az", "aze", "crh", "ku", "tt"].contains(&&*language)
            || ["turkish", "azer"].iter().any(|name| language.starts_with(name));
        match collation.provider {
            'b' | 'c' if is_c(locale) => Some(Casing::Ascii),
            // The other case of a letter may not exist in the encoding.
            _ if encoding != "UTF8" => None,
            // libc also takes a path, which says nothing of the language.
            _ if is_turkic || locale.starts_with('/') => None,
            'b' if locale == "PG_UNICODE_FAST" => Some(Casing::Full),
            'b' | 'c' if is_utf8(locale) => Some(Casing::Simple),
            'i' if !["lt", "lit", "el", "ell", "hy", "hye"].contains(&&*language) => Some(Casing::Full),
            _ => None,
        }
    }

    /// Whether no text on which [`Casing::lower`] or [`Casing::upper`] fails could have this one as its result.
    pub fn is_settled(text: &str) -> bool {
        !text.contains(has_recent_case) && !has_unsettled_sigma(text, &['σ', 'ς'])
    }

    /// Whether every text in these keys [is settled](Casing::is_settled).
    pub fn are_settled(keys: &[Key]) -> bool {
        keys.iter().flat_map(Key::cells).flatten().all(|it| str::from_utf8(it).is_ok_and(Casing::is_settled))
    }

    pub fn lower(self, text: &str) -> Evaluated<String> {
        match self {
            _ if self == Casing::Ascii || text.is_ascii() => Ok(text.to_ascii_lowercase()),
            _ if text.contains(|letter: char| is_recent(letter) && letter.is_uppercase()) => Err(UNSETTLED),
            Casing::Full if has_unsettled_sigma(text, &['Σ']) => Err(UNSETTLED),
            Casing::Full => Ok(text.to_lowercase()),
            _ => Ok(text.chars().filter_map(|letter| letter.to_lowercase().next()).collect()),
        }
    }

    pub fn upper(self, text: &str) -> Evaluated<String> {
        match self {
            _ if self == Casing::Ascii || text.is_ascii() => Ok(text.to_ascii_uppercase()),
            _ if text.contains(|letter: char| is_recent(letter) && letter.is_lowercase()) => Err(UNSETTLED),
            Casing::Full => Ok(text.to_uppercase()),
            _ => Ok(text.chars().map(simple_upper).collect()),
        }
    }
}

/// Whether the letter may have gained another case after Unicode 10. The server's library may not know of
/// that.
fn is_recent(letter: char) -> bool {
    matches!(u32::from(letter), 0x19b | 0x264 | 0x282 | 0x10d0..=0x10ff | 0x1c89..=0x1cbf | 0x1d8e | 0x2c2f | 0x2c5f
        | 0xa794 | 0xa7b8..=0xa7f6 | 0x10570..=0x105bc | 0x10d50..=0x10d85 | 0x16e40..=0x16ed3)
}

fn has_recent_case(letter: char) -> bool {
    is_recent(letter) || letter.to_lowercase().chain(letter.to_uppercase()).any(is_recent)
}

/// Whether libraries may disagree on whether one of these letters ends a word, where `Σ` becomes `ς`. That depends on
/// whether the nearest character on each side has a case, not counting marks, apostrophes and the like.
fn has_unsettled_sigma(text: &str, sigmas: &[char]) -> bool {
    text.match_indices(sigmas).any(|(start, sigma)| {
        let decides = |character: &char| !is_settled_neighbour(*character) || !is_case_ignorable(*character);
        let before = text[..start].chars().rev().find(decides);
        let after = text[start + sigma.len()..].chars().find(decides);
        // If only ignorable characters come before it, Postgres's own provider takes them for a word, and ICU does not.
        (before.is_none() && start > 0) || !before.into_iter().chain(after).all(is_settled_neighbour)
    })
}

/// Whether every Unicode since version 10 agrees on whether the character has a case, and on whether it is ignorable.
/// These are the letters that have long had two cases, and the blocks that are likely to be found beside Greek.
fn is_settled_neighbour(character: char) -> bool {
    let has_other_case =
        || character.to_lowercase().chain(character.to_uppercase()).any(|other| other != character);
    matches!(u32::from(character), 0..=0x294 | 0x296..=0x52f | 0x1e00..=0x206f | 0x20a0..=0x20cf | 0x2190..=0x23ff
        | 0x2500..=0x27bf | 0x3000..=0x30ff | 0x4e00..=0x9fff | 0xac00..=0xd7a3 | 0xfe00..=0xfe0f | 0x1f300..=0x1faff)
        || (has_other_case() && !has_recent_case(character))
}

/// Unicode's `Case_Ignorable` for a settled neighbour. The standard library shows it only by what it does to a sigma.
fn is_case_ignorable(character: char) -> bool {
    static FIRST_BLOCKS: LazyLock<Vec<bool>> = LazyLock::new(|| {
        let ends_word = |start, character| format!("{start}{character}Σ").to_lowercase().ends_with('ς');
        ('\0'..='\u{30ff}').map(|character| ends_word("a", character) && !ends_word("", character)).collect()
    });
    let is_variation = matches!(u32::from(character), 0xfe00..=0xfe0f | 0x1f3fb..=0x1f3ff);
    FIRST_BLOCKS.get(character as usize).copied().unwrap_or(is_variation)
}

fn simple_upper(letter: char) -> char {
    let mut full = letter.to_uppercase();
    let simple = match u32::from(letter) {
        _ if full.len() == 1 => full.next(),
        // Greek with a subscript iota is all that has both a longer mapping and a one-to-one mapping.
        code @ (0x1f80..=0x1f87 | 0x1f90..=0x1f97 | 0x1fa0..=0x1fa7) => char::from_u32(code + 8),
        code @ (0x1fb3 | 0x1fc3 | 0x1ff3) => char::from_u32(code + 9),
        _ => None,
    };
    simple.unwrap_or(letter)
}

/// Evaluates `LIKE`. On a mismatch only the last `%` needs to take another character, so no pattern takes
/// exponential time. One that nearly matches everywhere would still take quadratic time while other
/// subscribers wait, so it fails with an error.
pub fn like(text: &str, pattern: &str, escape: Option<char>, allowance: &Allowance) -> Evaluated<bool> {
    let steps = LIKE_STEPS_PER_BYTE * (text.len() + pattern.len()) + LIKE_SPARE_STEPS;
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut last_wildcard = None;
    for _ in 0..steps {
        allowance.spend(2)?;
        let matched = match pattern.next() {
            None if text.as_str().is_empty() => return Ok(true),
            None => false,
            next if next == escape => match (text.next(), pattern.next()) {
                (Some(_), None) => return Err(EvalError("LIKE pattern must not end with escape character")),
                (found, wanted) => found.is_some() && found == wanted,
            },
            Some('%') => {
                last_wildcard = Some((text.clone(), pattern.clone()));
                true
            }
            Some('_') => text.next().is_some(),
            wanted => text.next() == wanted,
        };
        if !matched {
            let Some((taken, rest)) = &mut last_wildcard else { return Ok(false) };
            if taken.next().is_none() {
                return Ok(false);
            }
            (text, pattern) = (taken.clone(), rest.clone());
        }
    }
    Err(TOO_COSTLY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_pattern_that_nearly_matches_everywhere_fails() {
        let text = "a".repeat(20_000);
        let run = |letter: &str, length| {
            like(&text, &format!("%{}b%", letter.repeat(length)), None, &Allowance::unlimited())
        };
        assert_eq!((run("a", 60), run("_", 60), run("c", 5000)), (Ok(false), Ok(false), Ok(false)));
        assert_eq!(run("a", 5000), Err(TOO_COSTLY));
    }
}
