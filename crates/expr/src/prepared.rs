//! The everyday conditions, prepared for testing thousands of rows.
//!
//! The [evaluator](Evaluator) reads each constant again for every row, and needs a row that owns its bytes. That takes some
//! hundreds of nanoseconds. Here the constants are read once, and a pattern becomes a search for its longest piece, so a row
//! takes about twenty. The answer is the evaluator's own, or else there is none.

use memchr::memmem::Finder;
use smallvec::SmallVec;
use sv_model::value::text::{Casing, like};
use sv_model::value::{Allowance, Evaluated, Ty, Value};
use sv_model::{Cells, EvalError, KeyForm, Row, Slot};

use crate::{Comparison, Evaluator, Expr, Function, NoSubqueries, Op, Params, junction};

const UNDECIDED: EvalError = EvalError("only the evaluator can tell");
/// What each operator is charged, in the steps of an [`Allowance`].
const OPERATOR_STEPS: usize = 8;
/// A pattern that takes more steps than this for each byte is left to the evaluator, which has a budget for it.
const LIKE_STEPS_PER_BYTE: usize = 8;
/// No character that begins with a lesser byte has a lower case in ASCII, unless it is in ASCII itself.
const BEYOND_LATIN_1: u8 = 0xc4;
const MOST_PIECES: usize = 8;

#[derive(Clone, Debug)]
pub(crate) enum Prepared {
    /// It is left to the evaluator.
    Other,
    Known(Option<bool>),
    Not(Box<Prepared>),
    /// An `OR` if the value is true, and otherwise an `AND`.
    Junction(bool, Vec<Prepared>),
    /// A `CASE` with one condition.
    Choice(Box<[Prepared; 3]>),
    IsNull(Slot),
    IsTrue(Slot),
    Member(Slot, KeyForm, usize),
    Compare(Slot, Ty, Comparison, Value<'static>),
    Like(Slot, Box<Pattern>),
    /// A condition on an array or on jsonb, which is not true unless the column's text has one of these pieces.
    Mentions(Slot, Vec<Finder<'static>>),
}

#[derive(Clone, Debug)]
pub(crate) struct Pattern {
    text: String,
    escape: Option<char>,
    /// How the column is put in lower case first, if it is.
    casing: Option<Casing>,
    /// The longest piece that has no wildcard.
    piece: Finder<'static>,
    /// Whether it is that piece with a `%` on each side.
    is_only_piece: bool,
    is_ascii: bool,
}

impl Expr {
    /// Whether it is a condition that takes a few steps for each byte of most rows, and needs nothing but the row and the constants.
    pub fn is_everyday(&self) -> bool {
        match (&self.op, &self.arguments[..]) {
            _ if container(self).is_some() => true,
            (Op::And | Op::Or | Op::Not, operands) | (Op::Case, operands @ [_, _, _]) => {
                operands.iter().all(Expr::is_everyday)
            }
            (Op::Compare(..) | Op::Member(..) | Op::IsNull, operands) => operands.iter().all(is_operand),
            (Op::Call(Function::Like { .. }), [text, pattern]) => {
                searched(text).is_some() && is_constant(pattern)
            }
            _ => is_operand(self),
        }
    }
}

fn is_operand(expr: &Expr) -> bool {
    is_constant(expr) || matches!(expr.op, Op::Column { .. })
}

fn is_constant(expr: &Expr) -> bool {
    matches!(expr.op, Op::Constant(..) | Op::Literal(..))
}

/// The column that a pattern is matched against, and how it is put in lower case.
fn searched(expr: &Expr) -> Option<(Slot, Option<Casing>)> {
    let (column, casing) = match (&expr.op, &expr.arguments[..]) {
        (Op::Call(Function::Lower(casing)), [column]) => (column, Some(*casing)),
        _ => (expr, None),
    };
    let Op::Column { slot, ty: Ty::Text | Ty::Varchar, .. } = column.op else { return None };
    Some((slot, casing))
}

/// The array or jsonb column in which a condition looks for something, and that thing, unless it is a list.
fn container(expr: &Expr) -> Option<(Slot, Option<&Expr>)> {
    use Function::{Contains, JsonContains, JsonGet, JsonToText, Overlaps};
    let (column, wanted) = match (&expr.op, &expr.arguments[..]) {
        (Op::Call(Contains | Overlaps | JsonContains), [column, wanted])
        | (Op::Quantified { comparison: Comparison::Equal, all: false, .. }, [wanted, column]) => {
            (column, Some(Some(wanted).filter(|it| is_constant(it))?))
        }
        (Op::Member(Ty::Text, _), [Expr { op: Op::Call(JsonToText), arguments, .. }]) => {
            let mut part = arguments.first()?;
            while let (Op::Call(JsonGet), [whole, place]) = (&part.op, &part.arguments[..]) {
                part = Some(whole).filter(|_| is_constant(place))?;
            }
            (part, None)
        }
        _ => return None,
    };
    let Op::Column { slot, ty, .. } = &column.op else { return None };
    let is_verbatim =
        |ty: &Ty| ty.is_integer() || matches!(ty, Ty::Text | Ty::Varchar | Ty::Uuid | Ty::Enum(_));
    (*ty == Ty::Jsonb || ty.is_array() && is_verbatim(ty.element())).then_some((*slot, wanted))
}

/// Some texts, of which a container that satisfies the condition has at least one.
fn pieces(op: &Op, wanted: Option<Value<'_>>, params: &Params) -> Option<Vec<Finder<'static>>> {
    let text = |value: &Value<'_>| match value {
        Value::Text(_) | Value::Int(_) => value.print(&Ty::Text).map(String::from),
        _ => None,
    };
    let texts: Vec<String> = match (op, wanted) {
        (Op::Member(_, list), _) => {
            let keys = params.keys(*list).iter().take(MOST_PIECES + 1);
            keys.map(|key| utf8(key.cells().next()??).ok().map(String::from)).collect::<Option<_>>()?
        }
        // Without escapes, every second piece between quotes is a string. The last is a value, if any is.
        (Op::Call(Function::JsonContains), Some(Value::Text(json))) if !json.contains('\\') => {
            vec![json.split('"').skip(1).step_by(2).last()?.into()]
        }
        (Op::Call(Function::Contains), Some(Value::Array(array))) => vec![text(array.items.first()?)?],
        (Op::Call(Function::Overlaps), Some(Value::Array(array))) => {
            array.items.iter().take(MOST_PIECES + 1).map(text).collect::<Option<_>>()?
        }
        (Op::Quantified { order, .. }, Some(value)) if order.is_bytewise() => vec![text(&value)?],
        _ => return None,
    };
    // Postgres would print these with an escape.
    let is_verbatim = |text: &String| !text.contains(|it: char| it.is_control() || it == '"' || it == '\\');
    (texts.len() <= MOST_PIECES && texts.iter().all(is_verbatim))
        .then(|| texts.iter().map(|text| Finder::new(text).into_owned()).collect())
}

impl Prepared {
    /// Its value is true exactly if the condition's is.
    pub fn of(expr: &Expr, params: &Params) -> Prepared {
        Prepared::attempt(expr, params, true).unwrap_or(Prepared::Other)
    }

    /// If it `is_positive`, false may stand for NULL.
    fn attempt(expr: &Expr, params: &Params, is_positive: bool) -> Option<Prepared> {
        let part = |it, is_positive| Prepared::attempt(it, params, is_positive).unwrap_or(Prepared::Other);
        let (of, (row, allowance)) = (|it| part(it, is_positive), (Row::default(), Allowance::unlimited()));
        let views = NoSubqueries(&drop);
        let evaluator =
            Evaluator { row: &row, subscription: Some((params, &views)), memo: None, allowance: &allowance };
        let constant = |it| is_constant(it).then(|| evaluator.value(it).ok()).flatten();
        Some(match (&expr.op, &expr.arguments[..]) {
            (Op::And | Op::Or, operands) => {
                Prepared::Junction(expr.op == Op::Or, operands.iter().map(of).collect())
            }
            (Op::Not, [operand]) => Prepared::Not(part(operand, false).into()),
            (Op::Case, [condition, then, otherwise]) => {
                Prepared::Choice([condition, then, otherwise].map(of).into())
            }
            _ if expr.is_everyday() && !expr.has(&|op| matches!(op, Op::Column { .. })) => {
                Prepared::Known(evaluator.value(expr).ok()?.truth())
            }
            _ if let Some((slot, wanted)) = container(expr).filter(|_| is_positive) => {
                Prepared::Mentions(slot, pieces(&expr.op, wanted.and_then(constant), params)?)
            }
            (Op::Column { slot, ty: Ty::Bool, .. }, _) => Prepared::IsTrue(*slot),
            (Op::IsNull, [Expr { op: Op::Column { slot, .. }, .. }]) => Prepared::IsNull(*slot),
            (Op::Member(_, list), [column]) => {
                column.key_column().map(|(slot, form)| Prepared::Member(slot, form, *list))?
            }
            (Op::Compare(comparison, order), [left, right]) if order.is_bytewise() => {
                let (column, other, comparison) = match is_constant(left) {
                    true => (right, left, comparison.flipped()),
                    false => (left, right, *comparison),
                };
                let Op::Column { slot, ty, .. } = &column.op else { return None };
                let other = constant(other).filter(|it| !it.is_null() && !ty.is_array())?;
                Prepared::Compare(*slot, ty.clone(), comparison, other.owned())
            }
            (Op::Call(Function::Like { escape }), [text, pattern]) => {
                let ((slot, casing), Value::Text(pattern)) = (searched(text)?, constant(pattern)?) else {
                    return None;
                };
                Prepared::Like(slot, Pattern::new(&pattern, *escape, casing)?.into())
            }
            _ => return None,
        })
    }

    /// The condition's value on an encoded row. An error only means that the evaluator must be asked.
    #[inline]
    pub fn value(&self, row: &[u8], params: &Params, steps: &mut usize) -> Evaluated<Option<bool>> {
        let cell = |slot: &Slot| Cells::of(row).nth((*slot).into()).flatten();
        *steps += OPERATOR_STEPS;
        Ok(match self {
            Prepared::Other => return Err(UNDECIDED),
            Prepared::Known(truth) => *truth,
            Prepared::Not(operand) => operand.value(row, params, steps)?.map(|truth| !truth),
            Prepared::Junction(decisive, operands) => {
                junction(operands.iter().map(|it| it.value(row, params, steps)), *decisive)?
            }
            Prepared::Choice(arms) => {
                let is_chosen = arms[0].value(row, params, steps)? == Some(true);
                arms[2 - usize::from(is_chosen)].value(row, params, steps)?
            }
            Prepared::IsNull(slot) => Some(cell(slot).is_none()),
            Prepared::IsTrue(slot) => cell(slot).map(|text| text == b"t"),
            Prepared::Member(slot, form, list) => {
                let text = cell(slot).inspect(|text| *steps += text.len() / 8);
                params.is_in_list(*list, text.map(|text| form.canonical(text)))
            }
            Prepared::Compare(slot, ty, comparison, other) => {
                let Some(text) = cell(slot).inspect(|text| *steps += text.len() / 4) else { return Ok(None) };
                Some(comparison.accepts(Value::read(ty, utf8(text)?)?.compare(other)))
            }
            Prepared::Mentions(slot, pieces) => {
                let Some(text) = cell(slot) else { return Ok(None) };
                *steps += pieces.len() * (OPERATOR_STEPS + text.len() / 8);
                if pieces.iter().any(|piece| piece.find(text).is_some()) {
                    return Err(UNDECIDED);
                }
                Some(false)
            }
            Prepared::Like(slot, pattern) => {
                cell(slot).map(|text| pattern.matches(text, steps)).transpose()?
            }
        })
    }
}

fn utf8(text: &[u8]) -> Evaluated<&str> {
    str::from_utf8(text).map_err(|_| UNDECIDED)
}

impl Pattern {
    /// It is `None` if the pattern ends with its escape character, which is an error on some rows.
    fn new(text: &str, escape: Option<char>, casing: Option<Casing>) -> Option<Pattern> {
        let (mut pieces, mut wildcards, mut characters) = (vec![String::new()], String::new(), text.chars());
        while let Some(next) = characters.next() {
            match next {
                _ if Some(next) == escape => pieces.last_mut()?.push(characters.next()?),
                '%' | '_' => (pieces.push(String::new()), wildcards.push(next)).0,
                _ => pieces.last_mut()?.push(next),
            }
        }
        let is_only_piece = wildcards == "%%" && pieces[0].is_empty() && pieces[2].is_empty();
        let piece = Finder::new(pieces.iter().max_by_key(|it| it.len())?).into_owned();
        Some(Pattern { text: text.into(), escape, casing, piece, is_only_piece, is_ascii: text.is_ascii() })
    }

    fn matches(&self, text: &[u8], steps: &mut usize) -> Evaluated<bool> {
        *steps += text.len() / 2;
        let Some(casing) = self.casing else { return self.matches_as_it_is(text, steps) };
        // A letter outside ASCII can keep its case if the pattern has none, since only a wildcard matches it either way.
        let bound = if self.is_ascii { BEYOND_LATIN_1 } else { 0x80 };
        if casing == Casing::Ascii || text.iter().fold(0, |most, byte| most.max(*byte)) < bound {
            let mut lower = SmallVec::<[u8; 256]>::from_slice(text);
            lower.make_ascii_lowercase();
            return self.matches_as_it_is(&lower, steps);
        }
        *steps += 8 * text.len();
        self.matches_as_it_is(casing.lower(utf8(text)?)?.as_bytes(), steps)
    }

    fn matches_as_it_is(&self, text: &[u8], steps: &mut usize) -> Evaluated<bool> {
        let has_piece = self.piece.find(text).is_some();
        if !has_piece || self.is_only_piece {
            return Ok(has_piece);
        }
        let most = LIKE_STEPS_PER_BYTE * (text.len() + OPERATOR_STEPS);
        let allowance = Allowance::new(most);
        let matches = like(utf8(text)?, &self.text, self.escape, &allowance);
        *steps += most - allowance.left();
        matches
    }
}

#[cfg(test)]
mod tests {
    use sv_model::Key;

    use super::*;

    #[test]
    fn a_search_has_the_evaluators_answer_and_takes_few_steps() {
        let letters =
            ["", "a", "A", "k", "\u{212a}", "İ", "i", "É", "é", "ß", "Σ", "σ", "%", "_", "\\", "\u{1c90}"];
        let words = || letters.iter().flat_map(|one| letters.map(|other| format!("{one}{other}")));
        let patterns = words().flat_map(|it| [format!("%{it}%"), format!("{it}%"), format!("_{it}"), it]);
        let (mut decided, mut all) = (0, 0);
        for (pattern, casing) in patterns.flat_map(|it| {
            [None, Some(Casing::Simple), Some(Casing::Full)].map(|casing| (it.clone(), casing))
        }) {
            let column = Expr::new(Op::Column { relation: 0, slot: 0, ty: Ty::Text }, []);
            let text = casing.map_or(column.clone(), |it| Expr::new(Op::Call(Function::Lower(it)), [column]));
            let search = Expr::new(
                Op::Call(Function::Like { escape: Some('\\') }),
                [text, Expr::new(Op::Constant(Ty::Text, 0), [])],
            );
            let params = Params::new(vec![vec![Key::new([Some(pattern.as_bytes())])]]);
            let prepared = Prepared::of(&search, &params);
            for text in words() {
                let (row, mut steps) = (Row::new([Some(text.as_bytes())]), 0);
                let expected = crate::passes(&[&search], (&row, &[0]), &params, &NoSubqueries(&drop));
                if let Ok(truth) = prepared.value(row.encoded(), &params, &mut steps) {
                    assert_eq!(Ok(truth == Some(true)), expected, "{text:?} and {pattern:?} in {casing:?}");
                    decided += 1;
                }
                assert!(steps < 200);
                all += 1;
            }
        }
        assert!(decided > all * 3 / 4, "{decided} of {all}");
    }
}
