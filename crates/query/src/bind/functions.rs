//! Resolves the functions on text, numbers, dates and jsonb that no operator stands for.

use sv_expr::{Function, Op, StringFunction};

use super::calls::{Found, is_int4, is_textual, make_array, text};
use super::collation::Derivation;
use super::{Binder, Typed, ZoneUse};
use crate::parse::Checked;
use crate::value::numeric::Rounding;
use crate::value::time::Field;
use crate::value::{Ty, Value};

/// Postgres's own limit.
const MAX_ARGUMENTS: usize = 100;

impl Binder<'_> {
    pub fn function(&self, name: &str, mut operands: Vec<Typed>) -> Found {
        if operands.is_empty() || operands.len() > MAX_ARGUMENTS {
            return Ok(None);
        }
        match (name, &operands[..]) {
            ("concat()", _) => join(text_constant(""), operands),
            ("concat_ws()", [separator, _, ..]) if is_textual(&separator.ty) => {
                join(text(operands.remove(0))?, operands)
            }
            ("floor()", [_]) => round(Rounding::Down, operands),
            ("ceil()" | "ceiling()", [_]) => round(Rounding::Up, operands),
            ("round()", _) => round(Rounding::Nearest, operands),
            ("trunc()", _) => round(Rounding::TowardZero, operands),
            ("mod()", [_, _]) => self.call("%", operands).map(Some),
            ("date()", [instant]) if instant.ty.is_instant() => operands.remove(0).cast(&Ty::Date).map(Some),
            ("EXTRACT" | "date_part()" | "date_trunc()", [field, instant]) if instant.ty.is_instant() => {
                calendar(name, field, instant.clone()).map(Some)
            }
            (_, [first, ..]) if first.ty == Ty::Jsonb => self.json_function(name, operands),
            _ => self.string_function(name, operands),
        }
    }

    fn json_function(&self, name: &str, mut operands: Vec<Typed>) -> Found {
        match (name, &operands[1..]) {
            ("jsonb_typeof()", []) => Typed::call(Function::JsonType, operands, Ty::Text),
            ("jsonb_array_length()", []) => Typed::call(Function::JsonArrayLength, operands, Ty::Int4),
            ("jsonb_exists()", [_]) => self.call("?", operands),
            ("jsonb_extract_path()" | "jsonb_extract_path_text()", path @ [_, ..])
                if path.iter().all(|step| is_textual(&step.ty)) =>
            {
                let path = operands.drain(1..).map(text).collect::<Checked<_>>()?;
                operands.push(make_array(path, Ty::Text)?);
                self.call(if name.ends_with("text()") { "#>>" } else { "#>" }, operands)
            }
            _ => return Ok(None),
        }
        .map(Some)
    }

    fn string_function(&self, name: &str, mut operands: Vec<Typed>) -> Found {
        use StringFunction::*;
        use Ty::{Int4, Text};
        if name.ends_with("trim()") && operands.len() == 1 {
            operands.push(text_constant(" "));
        }
        let (function, parameters, result): (_, &[Ty], _) = match (name, operands.len()) {
            // Postgres takes a quoted constant or a parameter here for a pattern.
            ("substring()", 2 | 3) if operands[1..].iter().all(|operand| is_textual(&operand.ty)) => {
                return Err(
                    "substring() with a pattern is not supported: give a position, as in $1::int".into()
                );
            }
            ("substring()" | "substr()", 2) => (Substring, &[Text, Int4], Text),
            ("substring()" | "substr()", 3) => (Substring, &[Text, Int4, Int4], Text),
            ("left()", 2) => (Left, &[Text, Int4], Text),
            ("right()", 2) => (Right, &[Text, Int4], Text),
            ("btrim()", 2) => (Trim { start: true, end: true }, &[Text, Text], Text),
            ("ltrim()", 2) => (Trim { start: true, end: false }, &[Text, Text], Text),
            ("rtrim()", 2) => (Trim { start: false, end: true }, &[Text, Text], Text),
            ("split_part()", 3) => (SplitPart, &[Text, Text, Int4], Text),
            ("string_to_array()", 2) => (Split, &[Text, Text], Text.array()),
            ("replace()", 3) => (Replace, &[Text, Text, Text], Text),
            ("strpos()", 2) => (Position, &[Text, Text], Int4),
            _ => return Ok(None),
        };
        let fits = |(operand, ty): (&Typed, &Ty)| if *ty == Text { is_textual } else { is_int4 }(&operand.ty);
        if !operands.iter().zip(parameters).all(fits) {
            return Ok(None);
        }
        if matches!(function, SplitPart | Split | Replace | Position) {
            Derivation::among(&operands).check_deterministic()?;
        }
        if !matches!(function, SplitPart | Replace) {
            self.check_counting(name)?;
        }
        let operands = operands.into_iter().zip(parameters).map(|(operand, ty)| operand.cast(ty));
        Typed::call(Function::String(function), operands.collect::<Checked<Vec<_>>>()?, result).map(Some)
    }
}

fn text_constant(text: &str) -> Typed {
    Typed::constant(&Value::Text(text.into()), Ty::Text)
}

/// `concat` prints its arguments where `||` casts them. A boolean is therefore `t` and not `true`, and a
/// `char(n)` keeps its padding.
fn join(separator: Typed, items: Vec<Typed>) -> Found {
    let printed = |item: Typed| match item.ty {
        Ty::Bool => Ok(item),
        _ => text(item.with_padding("concat()")?),
    };
    let operands = [Ok(separator)].into_iter().chain(items.into_iter().map(printed));
    Typed::call(Function::String(StringFunction::Join), operands.collect::<Checked<Vec<_>>>()?, Ty::Text)
        .map(Some)
}

/// With one argument, Postgres rounds anything but a `numeric` as a `float8`.
fn round(rounding: Rounding, operands: Vec<Typed>) -> Found {
    let (value, digits, ty) = match &operands[..] {
        [value] if value.ty.is_number() => {
            let ty = if value.ty == Ty::Numeric { Ty::Numeric } else { Ty::Float8 };
            (value, Typed::constant(&Value::Int(0), Ty::Int4), ty)
        }
        [value, digits] if value.ty.is_exact() && is_int4(&digits.ty) => (value, digits.clone(), Ty::Numeric),
        _ => return Ok(None),
    };
    Typed::call(Function::Round(rounding), [value.clone().cast(&ty)?, digits.cast(&Ty::Int4)?], ty).map(Some)
}

/// Binds `extract`, `date_part` or `date_trunc`.
fn calendar(name: &str, field: &Typed, instant: Typed) -> Checked<Typed> {
    let written = field.literal().flatten().filter(|_| is_textual(&field.ty));
    let written = written.ok_or_else(|| format!("the field in {name} must be a constant such as 'month'"))?;
    let unsupported = || format!("{name} of '{written}' from a {} is not supported", instant.ty);
    let field = Field::named(written).ok_or_else(unsupported)?;
    let as_timestamp =
        |to: &Ty| if instant.ty == Ty::Date { instant.clone().cast(to) } else { Ok(instant.clone()) };
    match (name, field) {
        ("date_trunc()", Field::DayOfWeek | Field::IsoDayOfWeek | Field::DayOfYear | Field::Epoch)
        // Postgres computes these with floats, and we could not promise the last digit.
        | ("date_part()", Field::Second | Field::Epoch) => Err(unsupported()),
        ("EXTRACT", Field::Hour | Field::Minute | Field::Second) if instant.ty == Ty::Date => Err(unsupported()),
        ("date_trunc()", _) => {
            if instant.ty == Ty::Date {
                instant.note(ZoneUse::TruncatedDate);
            }
            let instant = as_timestamp(&Ty::Timestamptz)?;
            instant.note_field(field, true);
            let ty = instant.ty.clone();
            Typed::call(Function::Truncate(field), [instant], ty)
        }
        ("date_part()", _) => extract(field, as_timestamp(&Ty::Timestamp)?)?.cast(&Ty::Float8),
        _ => extract(field, instant),
    }
}

fn extract(field: Field, instant: Typed) -> Checked<Typed> {
    instant.note_field(field, false);
    Typed::apply(Op::Call(Function::Extract(field, instant.ty.clone())), [instant], Ty::Numeric)
}
