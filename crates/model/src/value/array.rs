//! Arrays of any number of dimensions.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::fmt::Write;

use super::time::Scanner;
use super::{Evaluated, OUT_OF_RANGE, TextOrder, Ty, Value};
use crate::{EvalError, KeyForm};

const MALFORMED: EvalError = EvalError("malformed array");
const MAX_DIMENSIONS: usize = 6;
/// To look for more items than this, it is worth sorting an array.
const FEW_ITEMS: usize = 4;

#[derive(Clone, Debug, Default)]
pub struct Array<'a> {
    /// The bounds of each dimension. An empty array has no dimensions.
    pub dimensions: Vec<Dimension>,
    pub items: Vec<Value<'a>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Dimension {
    pub first: i32,
    pub length: usize,
}

impl<'a> Array<'a> {
    /// Makes an array of one dimension, whose subscripts start at `first`.
    pub fn list(first: i32, items: Vec<Value<'a>>) -> Array<'a> {
        let dimension = (!items.is_empty()).then_some(Dimension { first, length: items.len() });
        Array { dimensions: dimension.into_iter().collect(), items }
    }

    pub fn parse(text: &str, item: impl Fn(&str) -> Evaluated<Value<'a>>) -> Evaluated<Value<'a>> {
        let mut scanner = Scanner(text.trim_ascii());
        let declared = bounds(&mut scanner).ok_or(MALFORMED)?;
        let mut array = Array::default();
        let lengths = array.parse_braces(&mut scanner, 1, &item)?;
        let found =
            lengths.into_iter().filter(|length| *length > 0).map(|length| Dimension { first: 1, length });
        array.dimensions = found.collect();
        let agree = declared.iter().map(|it| it.length).eq(array.dimensions.iter().map(|it| it.length));
        if !scanner.0.is_empty() || !(agree || declared.is_empty()) {
            return Err(MALFORMED);
        }
        if agree {
            array.dimensions = declared;
        }
        Ok(Value::Array(Box::new(array)))
    }

    /// Reads one pair of braces, and returns the length of each dimension in it.
    fn parse_braces(
        &mut self,
        scanner: &mut Scanner<'_>,
        depth: usize,
        item: &impl Fn(&str) -> Evaluated<Value<'a>>,
    ) -> Evaluated<Vec<usize>> {
        if depth > MAX_DIMENSIONS || !scanner.eat("{") {
            return Err(MALFORMED);
        }
        scanner.take_while(is_space);
        if depth == 1 && scanner.eat("}") {
            return Ok(vec![0]);
        }
        let (mut length, mut inner) = (0, Vec::new());
        loop {
            let lengths = if scanner.0.starts_with('{') {
                self.parse_braces(scanner, depth + 1, item)?
            } else {
                self.items.push(parse_item(scanner, item)?);
                Vec::new()
            };
            if length > 0 && lengths != inner {
                return Err(MALFORMED);
            }
            (length, inner) = (length + 1, lengths);
            scanner.take_while(is_space);
            if !scanner.eat(",") {
                inner.insert(0, length);
                return scanner.eat("}").then_some(inner).ok_or(MALFORMED);
            }
            scanner.take_while(is_space);
        }
    }

    pub fn print(&self, element: &Ty) -> String {
        if self.items.is_empty() {
            return "{}".into();
        }
        let mut text = String::new();
        for Dimension { first, length } in &self.dimensions {
            let _ = write!(text, "[{first}:{}]", i64::from(*first) + *length as i64 - 1);
        }
        // How many pairs of braces begin at an item, which is how many end just before it.
        let braces = |place: usize| {
            let mut span = 1;
            let ends_span = |it: &&Dimension| {
                span *= it.length;
                place.is_multiple_of(span)
            };
            self.dimensions.iter().rev().take_while(ends_span).count()
        };
        for (place, item) in self.items.iter().enumerate() {
            text.push(if place == 0 { '=' } else { ',' });
            text.extend(std::iter::repeat_n('{', braces(place)));
            match item.print(element) {
                Some(item) if item.contains(['\\', '"']) => {
                    text.extend(["\"", &item.replace('\\', "\\\\").replace('"', "\\\""), "\""])
                }
                Some(item) => text.extend(["\"", &item, "\""]),
                None => text.push_str("NULL"),
            }
            text.extend(std::iter::repeat_n('}', braces(place + 1)));
        }
        text
    }

    pub fn compare_in(&self, other: &Array<'_>, order: &TextOrder) -> Ordering {
        fn shape(array: &Array<'_>) -> (usize, usize, Vec<usize>, Vec<i32>) {
            let (lengths, firsts) = array.dimensions.iter().map(|it| (it.length, it.first)).unzip();
            (array.items.len(), array.dimensions.len(), lengths, firsts)
        }
        let mut orders = self.items.iter().zip(&other.items).map(|(a, b)| a.compare_in(b, order));
        orders.find(|order| order.is_ne()).unwrap_or_else(|| shape(self).cmp(&shape(other)))
    }

    /// For each item of another array, whether this one contains it. As in `@>`, no array contains NULL.
    pub fn has_each(&self, other: &Array<'_>) -> impl Iterator<Item = bool> {
        let is_large = other.items.len() > FEW_ITEMS;
        let all = is_large.then(|| BTreeSet::from_iter(self.items.iter().filter_map(identity)));
        other.items.iter().map(move |item| {
            identity(item).is_some_and(|wanted| match &all {
                Some(all) => all.contains(&wanted),
                None => self.items.iter().any(|own| identity(own) == Some(wanted)),
            })
        })
    }

    pub fn get(&self, subscripts: &[Value<'_>]) -> Option<&Value<'a>> {
        let mut place = 0;
        for (dimension, subscript) in self.dimensions.iter().zip(subscripts) {
            let Value::Int(subscript) = subscript else { return None };
            let offset = usize::try_from(subscript.checked_sub(dimension.first.into())?).ok();
            place = place * dimension.length + offset.filter(|offset| *offset < dimension.length)?;
        }
        self.items.get(place).filter(|_| subscripts.len() == self.dimensions.len())
    }

    /// Adds an item at one end of an array of at most one dimension.
    pub fn with(mut self, item: Value<'a>, in_front: bool) -> Evaluated<Array<'a>> {
        if self.dimensions.len() > 1 {
            return Err(EvalError("the array must be empty or have one dimension"));
        }
        self.items.insert(if in_front { 0 } else { self.items.len() }, item);
        Ok(Array::list(self.dimensions.first().map_or(1, |dimension| dimension.first), self.items))
    }

    /// Concatenates two arrays. If one has a dimension fewer, it becomes a single slice of the other.
    pub fn concatenate(mut self, other: Array<'a>) -> Evaluated<Array<'a>> {
        if self.items.is_empty() || other.items.is_empty() {
            return Ok(if self.items.is_empty() { other } else { self });
        }
        let (a, b) = (&self.dimensions[..], &other.dimensions[..]);
        let (mut dimensions, added) = match () {
            () if a[1..] == b[1..] => (a.to_vec(), b[0].length),
            () if a[1..] == *b => (a.to_vec(), 1),
            () if *a == b[1..] => (b.to_vec(), 1),
            () => return Err(EvalError("cannot concatenate incompatible arrays")),
        };
        dimensions[0].length += added;
        i32::try_from(i64::from(dimensions[0].first) + dimensions[0].length as i64)
            .map_err(|_| OUT_OF_RANGE)?;
        self.items.extend(other.items);
        Ok(Array { dimensions, items: self.items })
    }
}

/// Something that is the same for two items of one type exactly if they are equal, and that is quick to compare.
fn identity<'v>(item: &'v Value<'_>) -> Option<(i128, &'v [u8])> {
    Some(match item {
        Value::Null | Value::Array(_) => return None,
        Value::Bool(value) => ((*value).into(), &[]),
        Value::Int(value) => ((*value).into(), &[]),
        Value::Float(value) if value.is_nan() => (-1, &[]),
        // Adding zero takes the sign from a negative zero.
        Value::Float(value) => ((value + 0.0).to_bits().into(), &[]),
        Value::Numeric(text) => (0, KeyForm::Numeric.canonical(text.as_bytes())),
        Value::Text(text) => (0, text.as_bytes()),
        Value::Micros(micros) => (*micros, &[]),
        Value::Interval(interval) => (interval.span(), &[]),
    })
}

fn is_space(character: char) -> bool {
    character.is_ascii_whitespace() || character == '\x0b'
}

/// Reads the bounds that may come before an array's braces, such as `[0:2][1:1]=`.
fn bounds(scanner: &mut Scanner<'_>) -> Option<Vec<Dimension>> {
    let mut dimensions = Vec::new();
    while scanner.eat("[") {
        let (first, last) = scanner.take_while(|next| next != ']').split_once(':')?;
        let (first, last) = (first.parse::<i32>().ok()?, last.parse::<i32>().ok()?);
        let length = usize::try_from(i64::from(last) - i64::from(first) + 1).ok()?;
        dimensions.push(Dimension { first, length });
        scanner.eat("]");
    }
    (dimensions.is_empty() || scanner.eat("=")).then_some(dimensions)
}

fn parse_item<'a>(
    scanner: &mut Scanner<'_>,
    item: &impl Fn(&str) -> Evaluated<Value<'a>>,
) -> Evaluated<Value<'a>> {
    if !scanner.eat("\"") {
        return match scanner.take_while(|next| !"{},\"\\".contains(next)).trim_end_matches(is_space) {
            "" => Err(MALFORMED),
            // Postgres reads on past an escape, so what precedes it says nothing of the item.
            _ if scanner.0.starts_with(['\\', '"']) => Err(MALFORMED),
            text if text.eq_ignore_ascii_case("null") => Ok(Value::Null),
            text => item(text),
        };
    }
    let (mut text, mut characters) = (String::new(), scanner.0.chars());
    loop {
        match characters.next().ok_or(MALFORMED)? {
            '"' => break,
            '\\' => text.push(characters.next().ok_or(MALFORMED)?),
            other => text.push(other),
        }
    }
    scanner.0 = characters.as_str();
    item(&text)
}
