//! `citext`, `ltree` and the network types, which the engine has no values for. A filter reads their columns as text.
//!
//! Each operation is rewritten into one on text that Postgres would answer alike. Any other is left to be refused.

use core::net::IpAddr;

use sv_expr::{Expr, Function, Op};

use super::collation::Derivation;
use super::{Binder, Typed};
use crate::parse::{Checked, TypeName};
use crate::recipe::Kept;
use crate::value::{Ty, Value};

/// The name of the type, if it is one of these.
pub fn kind(ty: &Ty) -> Option<&'static str> {
    let Ty::Opaque(name) = ty else { return None };
    ["citext", "ltree", "inet", "cidr", "macaddr"].into_iter().find(|it| it == name)
}

/// The same for the type of a cast. An extension can be in any schema.
pub fn kind_named(name: &TypeName) -> Option<&'static str> {
    kind(&Ty::Opaque(name.path.last().filter(|_| !name.is_array)?.clone()))
}

/// A constant of such a type is held as the text that Postgres would print.
pub fn cast_constant(operand: Typed, kind: &'static str) -> Checked<Typed> {
    if !operand.is_constant() || !matches!(operand.ty, Ty::Unknown | Ty::Text | Ty::Varchar) {
        return Err(format!("only a quoted constant or a parameter can be cast to {kind}"));
    }
    let text = if kind == "citext" { operand.cast(&Ty::Text)? } else { respelled(operand, kind, false)? };
    Ok(Typed { ty: Ty::Opaque(kind.into()), ..text.resolved()? })
}

pub fn is_citext(ty: &Ty) -> bool {
    kind(ty) == Some("citext")
}

fn constant(text: &str) -> Typed {
    Typed::new(Expr::new(Op::Literal(Ty::Unknown, Some(text.into())), []), Ty::Unknown)
}

/// The column as Postgres prints it. Postgres would look it up by its own type's rules, so only `lower` and `upper` may
/// be given this as it is. For anything else it must be [`Typed::computed`].
fn printed(mut operand: Typed) -> Checked<Typed> {
    let (Op::Column { ty, .. } | Op::Literal(ty, _)) = &mut operand.expr.op else {
        return Err(format!(
            "an expression of type {} is not supported: cast its columns to text",
            operand.ty
        ));
    };
    (operand.ty, *ty) = (Ty::Text, Ty::Text);
    Ok(operand)
}

impl Binder<'_> {
    pub fn cast_explicitly(&self, operand: Typed, to: &Ty) -> Checked<Typed> {
        let kind = kind(&operand.ty);
        let has_only_text =
            matches!(&operand.ty, Ty::Opaque(name) if ["hstore", "macaddr8"].contains(&&**name));
        if kind.is_none() && !has_only_text || !matches!(to, Ty::Text | Ty::Varchar) {
            return operand.cast(to);
        }
        let text = printed(operand)?.computed();
        if kind != Some("inet") {
            return text.cast(to);
        }
        // The cast always has the mask, which is not printed for a single host. Only IPv6 has colons.
        let has = |mark: &str| {
            let found = self.call("strpos()", vec![text.clone(), constant(mark)])?;
            self.call("least()", vec![found, constant("1")])
        };
        let part =
            self.call("greatest()", vec![has(":")?, self.call("*", vec![has("/")?, constant("2")])?])?;
        let part = self.call("+", vec![part, constant("1")])?;
        let mask = self.call("split_part()", vec![constant("/32,/128,"), constant(","), part])?;
        self.call("||", vec![text, mask])?.cast(to)
    }

    /// Turns the operands of `=` or `<>` into texts that are equal just when they are. If `is_list`, the second is an array.
    pub fn equal_as_text(&self, operands: [Typed; 2], is_list: bool) -> Checked<[Typed; 2]> {
        let Some(own) = operands.iter().find_map(|it| kind(&it.ty)) else { return Ok(operands) };
        let is_own = operands.iter().all(|it| kind(&it.ty) == Some(own) || it.ty == Ty::Unknown);
        // Against `text`, Postgres compares as `text`, and so minds the case.
        let is_with_text =
            own == "citext" && operands.iter().any(|it| matches!(it.ty.element(), Ty::Text | Ty::Varchar));
        let lower = |text: Typed| {
            let casing = self.casing(&Derivation::default())?;
            Typed::call(
                Function::Lower(casing),
                [Typed { collation: Derivation::default(), ..text }],
                Ty::Text,
            )
        };
        let convert = |operand: Typed, is_list: bool| match (kind(&operand.ty), own) {
            (Some(_), "citext") if is_own => lower(printed(operand)?),
            (Some(_), _) if is_own || is_with_text => Ok(printed(operand)?.computed()),
            (None, "citext") if is_own => {
                let casing = self.casing(&Derivation::default())?;
                rewrite(operand, is_list, move |text| {
                    let lower = Typed::call(Function::Lower(casing), [constant(text).resolved()?], Ty::Text)?;
                    Ok(lower.literal().flatten().unwrap_or_default().into())
                })
            }
            (None, _) if is_own => respelled(operand, own, is_list),
            _ => Ok(operand),
        };
        let [left, right] = operands;
        Ok([convert(left, false)?, convert(right, is_list)?])
    }

    /// Binds a call that has a `citext` operand. That type has its own `replace`, `strpos` and others, so only the
    /// functions that are listed here can be given its text.
    pub fn call_on_citext(&self, name: &str, operands: Vec<Typed>) -> Checked<Typed> {
        let ignores_case = is_citext(&operands[0].ty)
            && matches!(operands.get(1).map(|it| &it.ty), Some(Ty::Unknown | Ty::Text));
        let (name, may_be_key) = match name {
            "lower()" | "upper()" => (name, true),
            "length()" | "char_length()" | "starts_with()" => (name, false),
            "~~" | "~~*" if ignores_case => ("~~*", false),
            "!~~" | "!~~*" if ignores_case => ("!~~*", false),
            _ => {
                return Err(format!(
                    "{name} on citext is not supported in a filter: cast the column to text"
                ));
            }
        };
        let as_text = |operand: Typed| match is_citext(&operand.ty) {
            true => printed(operand).map(|text| if may_be_key { text } else { text.computed() }),
            false => Ok(operand),
        };
        self.call(name, operands.into_iter().map(as_text).collect::<Checked<_>>()?)
    }
}

/// Makes an untyped constant a text, or an array of them, with each text replaced.
fn rewrite(given: Typed, is_list: bool, replace: impl Fn(&str) -> Checked<String> + Kept) -> Checked<Typed> {
    let (ty, origin) = (if is_list { Ty::Text.array() } else { Ty::Text }, given.origin);
    let item = move |value: &Value<'_>| value.print(&Ty::Text).map(|text| replace(&text)).transpose();
    let quoted = |text: String| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
    let typed = given.cast(&ty)?.rewritten(move |value| match value {
        Value::Array(array) => {
            let items = array.items.iter().map(|it| Ok(item(it)?.map_or("NULL".into(), quoted)));
            Ok(Some(format!("{{{}}}", items.collect::<Checked<Vec<_>>>()?.join(","))))
        }
        value => item(&value),
    })?;
    Ok(Typed { origin, ..typed })
}

/// [`rewrite`] with each text as Postgres prints a value of that kind.
fn respelled(given: Typed, kind: &'static str, is_list: bool) -> Checked<Typed> {
    if given.is_ungiven() {
        return Ok(given);
    }
    rewrite(given, is_list, move |text| {
        as_printed(kind, text).ok_or_else(|| format!("'{text:.100}' is not a {kind} as Postgres prints one"))
    })
}

/// How Postgres prints the value. It is `None` for the rarer spellings that Postgres accepts, such as `10/8`.
fn as_printed(kind: &str, text: &str) -> Option<String> {
    if kind == "ltree" {
        let is_label = |label: &str| {
            !label.is_empty() && label.chars().all(|it| it.is_alphanumeric() || "_-".contains(it))
        };
        return (text.is_empty() || text.split('.').all(is_label)).then(|| text.into());
    } else if kind == "macaddr" {
        let is_byte = |part: &str| part.len() == 2 && part.chars().all(|it| it.is_ascii_hexdigit());
        let is_plain = text.len() == 17 && [':', '-'].iter().any(|mark| text.split(*mark).all(is_byte));
        return is_plain.then(|| text.to_ascii_lowercase().replace('-', ":"));
    }
    let (address, mask) = text.split_once('/').map_or((text, None), |(address, mask)| (address, Some(mask)));
    let address: IpAddr = address.parse().ok()?;
    let (bits, width) = match address {
        IpAddr::V4(it) => (u128::from(it.to_bits()), 32),
        IpAddr::V6(it) => (it.to_bits(), 128),
    };
    let mask = mask.map_or(Some(width), |text| (0..=width).find(|it: &u32| it.to_string() == text))?;
    // Postgres writes the end of such an address as IPv4, and Rust does not.
    let address = match u32::try_from(bits) {
        Ok(low @ 0x1_0000..) if width == 128 => format!("::{}", core::net::Ipv4Addr::from_bits(low)),
        _ => address.to_string(),
    };
    match kind {
        "inet" if mask == width => Some(address),
        "cidr" if bits.trailing_zeros() < width - mask => None,
        _ => Some(format!("{address}/{mask}")),
    }
}
