//! Resolves an operator or a function from its name and the types of its operands.

use sv_expr::{Expr, Function, Op};

use super::by_text::is_citext;
use super::collation::Derivation;
use super::compare::operand_type;
use super::typed::unify;
use super::{Binder, Typed};
use crate::parse::Checked;
use crate::value::arithmetic::Arithmetic;
use crate::value::{Ty, Value};

/// The bound call, or `None` if nothing of that name takes those types.
pub type Found = Checked<Option<Typed>>;

impl Binder<'_> {
    pub fn call(&self, name: &str, operands: Vec<Typed>) -> Checked<Typed> {
        self.check_modifiers(&operands)?;
        let types: Vec<Ty> = operands.iter().map(|operand| operand.ty.clone()).collect();
        let found = match name {
            _ if types.iter().any(is_citext) && !name.starts_with("IS ") => {
                self.call_on_citext(name, operands).map(Some)
            }
            "ARRAY" if !operands.is_empty() => {
                unify(operands).and_then(|(items, ty)| make_array(items, ty)).map(Some)
            }
            "coalesce()" | "greatest()" | "least()" if !operands.is_empty() => {
                self.choice(name, operands).map(Some)
            }
            "[]" => subscript(operands),
            "~~" | "~~*" | "!~~" | "!~~*" | "like()" | "ilike()" => self.like(name, operands),
            "~" | "~*" | "!~" | "!~*" if operands.len() == 2 => {
                Err(format!("regular expressions ({name}) are not supported in a filter: use LIKE or ILIKE"))
            }
            _ if (name.ends_with("()") || name == "EXTRACT")
                && let Some(found) = self.function(name, operands.clone())? =>
            {
                Ok(Some(found))
            }
            _ => match <[Typed; 2]>::try_from(operands) {
                Ok([left, right]) => self.binary(name, left, right),
                Err(mut operands) if operands.len() == 1 => self.unary(name, operands.remove(0)),
                Err(_) => Ok(None),
            },
        };
        found?.ok_or_else(|| {
            let types: Vec<String> = types.iter().take(8).map(Ty::to_string).collect();
            let refusal = format!("{name} on ({}) is not supported in a filter", types.join(", "));
            if name.ends_with("()") { format!("{refusal}: {}", crate::parse::OWN_FUNCTION) } else { refusal }
        })
    }

    fn unary(&self, name: &str, operand: Typed) -> Found {
        let ty = operand.ty.clone();
        let is_null = |operand| Typed::apply(Op::IsNull, [operand], Ty::Bool);
        let (function, operand, ty) = match name {
            "NOT" => return not(Typed::boolean(operand.condition()?)).map(Some),
            "IS NULL" => return is_null(operand).map(Some),
            "IS NOT NULL" => return not(is_null(operand)?).map(Some),
            "IS UNKNOWN" => return is_null(Typed::boolean(operand.condition()?)).map(Some),
            "IS TRUE" | "IS FALSE" => {
                let operands = [operand.condition()?, Expr::boolean(name == "IS TRUE")].map(Typed::boolean);
                return not(Typed::apply(Op::IsDistinct, operands, Ty::Bool)?).map(Some);
            }
            "+" if ty.is_number() => return Ok(Some(operand)),
            "~" if ty.is_integer() => return self.binary("#", operand, Typed::constant(&Value::Int(-1), ty)),
            "-" if ty.is_number() || ty == Ty::Interval => (Function::Negate(ty.clone()), operand, ty),
            "abs()" | "@" if ty.is_number() => (Function::Absolute(ty.clone()), operand, ty),
            "lower()" if is_textual(&ty) => {
                (Function::Lower(self.casing(&operand.collation)?), text(operand)?, Ty::Text)
            }
            "upper()" if is_textual(&ty) => {
                (Function::Upper(self.casing(&operand.collation)?), text(operand)?, Ty::Text)
            }
            "length()" | "char_length()" | "character_length()" if is_textual(&ty) => {
                self.check_counting("the length of text")?;
                (Function::Length, text(operand)?, Ty::Int4)
            }
            "justify_hours()" | "justify_days()" | "justify_interval()" if ty == Ty::Interval => (
                Function::Justify { hours: name != "justify_days()", days: name != "justify_hours()" },
                operand,
                ty,
            ),
            "cardinality()" if ty.is_array() => (Function::Cardinality, operand, Ty::Int4),
            "array_ndims()" if ty.is_array() => (Function::Dimensions, operand, Ty::Int4),
            _ => return Ok(None),
        };
        Typed::call(function, [operand], ty).map(Some)
    }

    fn binary(&self, name: &str, left: Typed, right: Typed) -> Found {
        let either = |test: fn(&Ty) -> bool| test(&left.ty) || test(&right.ty);
        let (function, ty) = match name {
            "IS DISTINCT FROM" => {
                let [left, right] = self.equal_as_text([left, right], false)?;
                let ty = operand_type(&left.ty, &right.ty)?;
                return Typed::apply(Op::IsDistinct, self.comparable([left, right], &ty, false)?.0, Ty::Bool)
                    .map(Some);
            }
            "+" => return arithmetic(Arithmetic::Add, left, right),
            "-" => return arithmetic(Arithmetic::Subtract, left, right),
            "*" => return arithmetic(Arithmetic::Multiply, left, right),
            "/" => return arithmetic(Arithmetic::Divide, left, right),
            "%" => return arithmetic(Arithmetic::Modulo, left, right),
            "<@" => return self.binary("@>", right, left),
            "timezone()" => return self.binary("AT TIME ZONE", right, left),
            "AT TIME ZONE" => return at_time_zone(left, &right),
            "->" | "->>" | "#>" | "#>>" | "?" | "?|" | "?&" if left.ty == Ty::Jsonb => {
                return json(name, left, right);
            }
            "||" | "array_cat()" | "array_append()" | "array_prepend()" if either(Ty::is_array) => {
                return concatenate_arrays(name, left, right);
            }
            "<<" | ">>" if left.ty.is_integer() && is_int4(&right.ty) => {
                let ty = left.ty.clone();
                return Typed::call(
                    Function::Shift { left: name == "<<", ty: ty.clone() },
                    [left, right.cast(&Ty::Int4)?],
                    ty,
                )
                .map(Some);
            }
            "array_length()" if left.ty.is_array() && is_int4(&right.ty) => {
                return Typed::call(Function::ArrayLength, [left, right.cast(&Ty::Int4)?], Ty::Int4)
                    .map(Some);
            }
            "||" if either(is_textual) && (either(Ty::is_text) || !either(|ty| *ty == Ty::Jsonb)) => {
                return Typed::call(Function::Concatenate, [text(left)?, text(right)?], Ty::Text).map(Some);
            }
            "^@" | "starts_with()" if is_textual(&left.ty) && is_textual(&right.ty) => {
                Derivation::among([&left, &right]).check_deterministic()?;
                return Typed::call(Function::StartsWith, [text(left)?, text(right)?], Ty::Bool).map(Some);
            }
            _ => match (name, left.ty.operand(&right.ty)) {
                ("&", Some(ty)) if ty.is_integer() => (Function::BitAnd, ty),
                ("|", Some(ty)) if ty.is_integer() => (Function::BitOr, ty),
                ("#", Some(ty)) if ty.is_integer() => (Function::BitXor, ty),
                ("@>", Some(Ty::Jsonb)) => (Function::JsonContains, Ty::Jsonb),
                ("@>" | "&&", Some(ty)) if ty.is_array() => {
                    self.check_comparable(&ty, &Derivation::among([&left, &right]), false)?;
                    (if name == "@>" { Function::Contains } else { Function::Overlaps }, ty)
                }
                _ => return Ok(None),
            },
        };
        let operands = [left.cast(&ty)?, right.cast(&ty)?];
        Typed::call(function, operands, if ty.is_integer() { ty } else { Ty::Bool }).map(Some)
    }

    fn choice(&self, name: &str, operands: Vec<Typed>) -> Checked<Typed> {
        let (operands, ty) = unify(operands)?;
        if name == "coalesce()" {
            return Typed::apply(Op::Coalesce, operands, ty);
        }
        let order = self.check_comparable(&ty, &Derivation::among(&operands), true)?;
        Typed::call(if name == "least()" { Function::Least } else { Function::Greatest }(order), operands, ty)
    }

    fn like(&self, name: &str, mut operands: Vec<Typed>) -> Found {
        let escape = match operands.get(2).filter(|_| name.starts_with('~')).map(Typed::literal) {
            None => Some('\\'),
            Some(Some(Some(escape))) if escape.len() <= 1 && !escape.contains(char::is_alphabetic) => {
                let escape = escape.chars().next();
                operands.remove(2);
                escape
            }
            Some(_) => return Err("ESCAPE must be empty, or one ASCII character that is not a letter".into()),
        };
        let Ok([value, pattern]) = <[Typed; 2]>::try_from(operands) else { return Ok(None) };
        if !is_textual(&value.ty) || !is_textual(&pattern.ty) {
            return Ok(None);
        }
        if value.ty == Ty::Char && !name.contains('~') {
            return Ok(None);
        }
        let value = value.with_padding("LIKE")?;
        let collation = Derivation::among([&value, &pattern]);
        collation.check_deterministic()?;
        let mut operands = vec![text(value)?, text(pattern)?];
        let trailing =
            move |pattern: &str| pattern.chars().rev().take_while(|last| Some(*last) == escape).count();
        if operands[1].test(move |pattern, _| trailing(pattern) % 2 == 1) == Some(true) {
            return Err("a LIKE pattern must not end with its escape character".into());
        }
        if let Err(refusal) = self.check_counting("a LIKE pattern that may hold _")
            && operands[1].test(|text, _| text.contains('_')).unwrap_or(!operands[1].is_null())
        {
            return Err(refusal);
        }
        if name.ends_with('*') || name == "ilike()" {
            let lower = Function::Lower(self.casing(&collation)?);
            operands = operands
                .into_iter()
                .map(|it| Typed::call(lower.clone(), [it], Ty::Text))
                .collect::<Checked<_>>()?;
        }
        let like = Typed::call(Function::Like { escape }, operands, Ty::Bool)?;
        if name.starts_with('!') { not(like).map(Some) } else { Ok(Some(like)) }
    }
}

pub fn is_textual(ty: &Ty) -> bool {
    ty.is_text() || *ty == Ty::Unknown
}

pub fn is_int4(ty: &Ty) -> bool {
    matches!(ty, Ty::Int2 | Ty::Int4 | Ty::Unknown)
}

pub fn text(operand: Typed) -> Checked<Typed> {
    operand.cast(&Ty::Text)
}

fn not(operand: Typed) -> Checked<Typed> {
    match operand.is_constant() {
        true => Typed::apply(Op::Not, [operand], Ty::Bool),
        false => Ok(Typed::boolean(operand.expr.negated())),
    }
}

pub fn make_array(items: Vec<Typed>, element: Ty) -> Checked<Typed> {
    if matches!(element, Ty::Array(_) | Ty::Opaque(_)) {
        return Err(format!(
            "ARRAY[…] of {element} is not supported: write a constant such as '{{{{1}},{{2}}}}'"
        ));
    }
    Typed::call(Function::MakeArray, items, element.array())
}

fn subscript(mut operands: Vec<Typed>) -> Found {
    let Ty::Array(element) = operands[0].ty.clone() else { return Ok(None) };
    for subscript in &mut operands[1..] {
        if !subscript.ty.is_number() && subscript.ty != Ty::Unknown {
            return Ok(None);
        }
        *subscript = subscript.clone().cast(&Ty::Int4)?;
    }
    Typed::call(Function::Subscript, operands, *element).map(Some)
}

fn concatenate_arrays(name: &str, left: Typed, right: Typed) -> Found {
    let Some(element) = left.ty.element().common(right.ty.element()) else { return Ok(None) };
    let array = element.clone().array();
    let is_array = |operand: &Typed| operand.ty.is_array() || operand.ty == Ty::Unknown;
    let (function, operands) = match name {
        "||" | "array_cat()" if is_array(&left) && is_array(&right) => {
            (Function::ArrayConcatenate, [left.cast(&array)?, right.cast(&array)?])
        }
        "||" | "array_append()" if !right.ty.is_array() => {
            (Function::ArrayWith { in_front: false }, [left.cast(&array)?, right.cast(&element)?])
        }
        "||" | "array_prepend()" if !left.ty.is_array() => {
            (Function::ArrayWith { in_front: true }, [right.cast(&array)?, left.cast(&element)?])
        }
        _ => return Ok(None),
    };
    Typed::call(function, operands, array).map(Some)
}

fn arithmetic(operator: Arithmetic, left: Typed, right: Typed) -> Found {
    use Arithmetic::{Add, Modulo, Subtract};
    use Ty::{Date, Int2, Int4, Interval, Time, Timestamp, Timestamptz, Unknown};
    let [a, b, result] = match (operator, &left.ty, &right.ty, left.ty.operand(&right.ty)) {
        (Modulo, .., Some(ty)) if ty.is_float() => return Ok(None),
        (.., Some(ty)) if ty.is_number() => [ty.clone(), ty.clone(), ty],
        (Add | Subtract, .., Some(Interval)) => [Interval, Interval, Interval],
        (Add | Subtract, Date, Int2 | Int4, _) => [Date, Int4, Date],
        (Add, Date, Time, _) => [Timestamp, Time, Timestamp],
        (Add | Subtract, Date, Interval, _) => [Timestamp, Interval, Timestamp],
        (Add | Subtract, ty @ (Timestamp | Timestamptz | Time), Interval, _)
        | (Add, ty @ (Timestamp | Timestamptz), Unknown, _) => [ty.clone(), Interval, ty.clone()],
        (Subtract, .., Some(Date)) => [Date, Date, Int4],
        (Subtract, .., Some(ty @ (Timestamp | Timestamptz | Time))) => [ty.clone(), ty, Interval],
        (Add, Int2 | Int4 | Interval | Time, Date, _)
        | (Add, Interval, Timestamp | Timestamptz | Time, _) => {
            return arithmetic(operator, right, left);
        }
        _ => return Ok(None),
    };
    let operands = [left.widen(&a)?, right.widen(&b)?];
    if result == Timestamptz {
        operands[1].note_shift();
    }
    Typed::call(Function::Arithmetic(operator, result.clone()), operands, result).map(Some)
}

/// Binds `AT TIME ZONE` for UTC. Any other zone would need the same zone files as the Postgres server has.
fn at_time_zone(instant: Typed, zone: &Typed) -> Found {
    if !zone.literal().flatten().is_some_and(|zone| zone.eq_ignore_ascii_case("utc")) {
        return Err("the only time zone that is supported is 'UTC'".into());
    }
    let to = match instant.ty {
        Ty::Timestamp => Ty::Timestamptz,
        Ty::Timestamptz => Ty::Timestamp,
        _ => return Ok(None),
    };
    // A plain cast names no zone, and so might be refused.
    Typed::call(Function::Cast { from: instant.ty.clone(), to: to.clone() }, [instant], to).map(Some)
}

fn json(name: &str, value: Typed, place: Typed) -> Found {
    let wanted = match name {
        "->" | "->>" if matches!(place.ty, Ty::Int2 | Ty::Int4) => Ty::Int4,
        "->" | "->>" | "?" => Ty::Text,
        _ => Ty::Text.array(),
    };
    if place.ty.common(&wanted).is_none() {
        return Ok(None);
    }
    let operands = [value, place.cast(&wanted)?];
    if name.starts_with('?') {
        return Typed::call(Function::JsonHas { all: name == "?&" }, operands, Ty::Bool).map(Some);
    }
    // In Postgres the result takes its collation from the key or path, although jsonb itself has none.
    let collation = Derivation::among(&operands);
    let part = Typed::call(Function::JsonGet, operands, Ty::Jsonb)?;
    Ok(Some(if name.ends_with(">>") {
        Typed { collation, ..Typed::call(Function::JsonToText, [part], Ty::Text)? }
    } else {
        part
    }))
}
