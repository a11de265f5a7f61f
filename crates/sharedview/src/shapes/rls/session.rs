//! Replaces what a filter reads from its session's settings with the claims of a token.
//!
//! Every function has been written out by then, `auth.uid()` included, so only Postgres's own operations are left. Each rule
//! here holds for every token, and whatever no rule covers stays in the filter.

use std::fmt;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use sv_query::Lexeme;

use super::super::sql::{Item, bare, parse, print};
use super::syntax::{arguments, has_any, selected};

/// One of a shape's `params`.
#[derive(Clone, PartialEq)]
pub struct Claim {
    path: Vec<String>,
    form: Form,
    /// Whether Postgres gives NULL, and not an error, if the token lacks it.
    is_optional: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Form {
    /// A setting of the application's. We cannot know how that would write a list or an object, unless a cast says.
    Scalar,
    Text,
    Compact,
    Json,
    Elements,
    Array,
}

impl fmt::Display for Claim {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name: String = match &self.path[..] {
            [name] => name.clone(),
            path => path.iter().map(|it| format!("/{}", it.replace('~', "~0").replace('/', "~1"))).collect(),
        };
        let form = match self.form {
            // Every token has it, as a string or an integer.
            Form::Scalar | Form::Text if name == "sub" => return write!(out, r#"{{ claim = "sub" }}"#),
            Form::Scalar => "",
            Form::Text => r#", as = "text""#,
            Form::Compact => r#", as = "compact""#,
            Form::Json => r#", as = "json""#,
            Form::Elements => r#", as = "elements""#,
            Form::Array => r#", as = "array""#,
        };
        let optional = if self.is_optional { ", optional = true" } else { "" };
        write!(out, "{{ claim = {}{form}{optional} }}", json!(name))
    }
}

#[derive(Clone, PartialEq)]
enum SessionValue {
    Null,
    /// The text of all the claims, which is never empty.
    Token,
    /// A part of the token by its path, whether its type is `json` or `jsonb`, and what `->>` gives of it.
    Json(Vec<String>, String, Form),
    Text(Claim),
    /// The same, but NULL if it is empty.
    UnlessEmpty(Claim),
}

pub struct Session<'a> {
    /// The names of the application's own settings, with their claims.
    pub settings: &'a [(String, String)],
    /// The claims of `$1`, `$2` and so on.
    pub claims: Vec<Claim>,
}

impl Session<'_> {
    /// The items, with a parameter in place of each value that comes from the token.
    pub fn bind(&mut self, items: &[Item]) -> Result<Vec<Item>> {
        let (mut done, mut rest) = (Vec::new(), items);
        while let Some(first) = rest.first() {
            ensure!(
                !self.tests_for_null(rest),
                "a setting that a request leaves out is NULL on a new connection, but '' on one that has had it: use \
                NULLIF(…, ''), if a token without the claim is meant to pass this test"
            );
            // An operator has its own parentheses, so a value is a call, or is in parentheses, or is all of the items.
            let lengths = [
                done.is_empty().then_some(rest.len()),
                matches!(rest, [Item::Token(..), Item::Parentheses(_), ..]).then_some(2),
                matches!(rest, [Item::Parentheses(_), cast, ..] if cast.is("::")).then_some(1),
            ];
            let found =
                lengths.into_iter().flatten().find_map(|length| match self.value(&rest[..length])? {
                    value @ (SessionValue::Text(_) | SessionValue::Json(..)) => Some((length, value)),
                    _ => None,
                });
            let (taken, bound) = match (found, rest) {
                (Some((length, SessionValue::Text(claim))), _) => (length, self.text(claim, &rest[length..])),
                (Some((length, SessionValue::Json(path, ty, _))), _) => {
                    ensure!(
                        !path.is_empty(),
                        "it uses the token other than by `->` or `->>` and a claim's name"
                    );
                    (
                        length,
                        format!("{}::{ty}", self.param(Claim { path, form: Form::Json, is_optional: true })),
                    )
                }
                (_, [_, Item::Parentheses(select), ..])
                    if first.is("in")
                        && let Some(list) = self.list(select) =>
                {
                    (2, format!("= ANY (COALESCE({}::text[], '{{}}'))", self.param(list)))
                }
                (_, [_, Item::Parentheses(name), ..]) if first.is("current_setting") => {
                    bail!("current_setting({}) is not one claim: name its claim with --setting", print(name))
                }
                _ => {
                    done.push(match first {
                        Item::Parentheses(inner) => Item::Parentheses(self.bind(inner)?),
                        token => token.clone(),
                    });
                    (1, String::new())
                }
            };
            done.extend(parse(&bound)?);
            rest = &rest[taken..];
        }
        Ok(done)
    }

    /// Whether the items begin with an `IS NULL` or a `COALESCE` that tells the two values of a missing setting apart.
    fn tests_for_null(&self, items: &[Item]) -> bool {
        match items {
            [value @ .., is, null] if is.is("is") && null.is("null") && self.may_be_unset(value) => true,
            [function, Item::Parentheses(given), ..] if function.is("coalesce") => arguments(given)
                .windows(2)
                .any(|it| self.may_be_unset(it[0]) && constant(it[1], "text") != Some("")),
            _ => false,
        }
    }

    /// Whether it is a setting of the application's that may be missing, or a cast of one.
    fn may_be_unset(&self, expression: &[Item]) -> bool {
        match (self.value(expression), bare(expression)) {
            (Some(SessionValue::Text(it)), _) => {
                it.form == Form::Scalar && it.is_optional && it.path != ["sub"]
            }
            (_, [value, cast, ..]) if cast.is("::") => self.may_be_unset(std::slice::from_ref(value)),
            _ => false,
        }
    }

    fn param(&mut self, claim: Claim) -> String {
        let index =
            self.claims.iter().position(|it| it.to_string() == claim.to_string()).unwrap_or_else(|| {
                self.claims.push(claim);
                self.claims.len() - 1
            });
        format!("${}", index + 1)
    }

    /// A claim that is read as text and then cast gets only that cast.
    fn text(&mut self, claim: Claim, after: &[Item]) -> String {
        let is_cast = after.first().is_some_and(|it| it.is("::"));
        // Postgres prints keywords in upper case, and the words of a type in lower case.
        let is_of_type = |it: &&Item| {
            it.is_any(":: .") || it.name().is_some_and(|name| print(std::slice::from_ref(it)).contains(name))
        };
        let is_array = is_cast && after.iter().find(|it| !is_of_type(it)).is_some_and(|it| it.is("["));
        match claim.form {
            Form::Scalar if is_array => self.param(Claim { form: Form::Array, ..claim }),
            _ if is_array || !is_cast => self.param(claim) + "::text",
            _ if after[1].is_any("json jsonb numeric real double") => {
                self.param(Claim { form: Form::Text, ..claim })
            }
            _ => self.param(claim),
        }
    }

    /// The claim in `SELECT jsonb_array_elements_text(claim)`.
    fn list(&self, select: &[Item]) -> Option<Claim> {
        let [function, Item::Parentheses(list)] = selected(select)? else { return None };
        let SessionValue::Json(path, ..) = self.value(list)? else { return None };
        (function.is_any(ELEMENTS) && !path.is_empty()).then_some(Claim {
            path,
            form: Form::Elements,
            is_optional: true,
        })
    }

    fn value(&self, expression: &[Item]) -> Option<SessionValue> {
        use SessionValue::{Json, Null, Text, Token, UnlessEmpty};
        match bare(expression) {
            [function, Item::Parentheses(given)] => match arguments(given)[..] {
                [name] if function.is("current_setting") => self.setting(constant(name, "text")?, false),
                [name, [flag]] if function.is("current_setting") && flag.is_any("true false") => {
                    self.setting(constant(name, "text")?, flag.is("true"))
                }
                [value, empty] if function.is("nullif") && constant(empty, "text") == Some("") => {
                    match self.value(value)? {
                        Text(claim) => Some(UnlessEmpty(claim)),
                        Json(..) => None,
                        never_empty => Some(never_empty),
                    }
                }
                ref values if function.is("coalesce") => {
                    values.iter().try_fold(Null, |first, next| match (first, self.value(next)) {
                        (first @ Token, _) | (first, Some(Null)) => Some(first),
                        (Null, next) => next,
                        (UnlessEmpty(first), Some(Text(next))) if first == next => Some(Text(next)),
                        (first, next) => next.filter(|next| *next == first),
                    })
                }
                _ => None,
            },
            [value, cast, ty] if cast.is("::") && ty.is_any("json jsonb") => {
                let (path, form) = match self.value(std::slice::from_ref(value))? {
                    Token => (Vec::new(), Form::Compact),
                    Json(path, _, form) => (path, form),
                    _ => return None,
                };
                Some(Json(path, ty.name()?.into(), if ty.is("jsonb") { Form::Text } else { form }))
            }
            operation => {
                let at = operation.iter().position(|it| it.is_any("-> ->> #> #>>"))?;
                let (operator, key) = (&operation[at], &operation[at + 1..]);
                let Json(mut path, ty, form) = self.value(&operation[..at])? else { return None };
                if operator.is_any("-> ->>") {
                    path.push(constant(key, "text")?.into());
                } else {
                    for key in constant(key, "text[]")?.strip_prefix('{')?.strip_suffix('}')?.split(',') {
                        let is_bare = !key.is_empty() && key != "NULL" && !key.contains(['"', '{']);
                        path.push(is_bare.then(|| key.into())?);
                    }
                }
                // In a JSON pointer a number is also an index of a list, and a name that begins with a slash is a pointer.
                let is_clear =
                    path.iter().all(|name| name.trim().parse::<i64>().is_err() && !name.starts_with('/'));
                is_clear.then(|| match operator.is_any("-> #>") {
                    true => Json(path, ty, form),
                    false => Text(Claim {
                        form: if path == ["sub"] { Form::Text } else { form },
                        path,
                        is_optional: true,
                    }),
                })
            }
        }
    }

    /// PostgREST puts all the claims in one setting, and its early releases put each in its own.
    fn setting(&self, name: &str, is_optional: bool) -> Option<SessionValue> {
        let text =
            |claim: &str, form| SessionValue::Text(Claim { path: vec![claim.into()], form, is_optional });
        match self.settings.iter().find(|(setting, _)| setting.eq_ignore_ascii_case(name)) {
            Some((_, claim)) => Some(text(claim, Form::Scalar)),
            None if name == "request.jwt.claims" => Some(SessionValue::Token),
            // Supabase's `auth.jwt()` looks here first, but nothing sets it.
            None if name == "request.jwt.claim" => is_optional.then_some(SessionValue::Null),
            None => Some(text(name.strip_prefix("request.jwt.claim.")?, Form::Text)),
        }
    }
}

/// The functions that make rows of a list in the token.
pub const ELEMENTS: &str = "jsonb_array_elements_text json_array_elements_text";

/// The text of a constant of this type.
fn constant<'a>(expression: &'a [Item], wanted: &str) -> Option<&'a str> {
    let [value, cast, ty @ ..] = bare(expression) else { return None };
    value.text().filter(|_| cast.is("::") && print(ty) == wanted)
}

/// Whether a `CASE` tests this parameter, and casts it in a branch. The engine casts each claim before it tests anything,
/// so it would refuse the tokens that the test is there to let through.
pub fn guards_a_cast(filter: &[Item], number: u32) -> bool {
    let has_claim = |items: &[Item]| {
        has_any(items, &|it| matches!(it[0], Item::Token(Lexeme::Param(own), _) if own == number))
    };
    let casts_claim = |items: &[Item]| matches!(items, [_, cast, ty, ..] if cast.is("::") && !ty.is_any("text jsonb character") && has_claim(&items[..1]));
    has_any(filter, &|items| {
        let (test, branches) = items.split_at(items.iter().position(|it| it.is("then")).unwrap_or_default());
        items[0].is_any("case when")
            && has_claim(test)
            && !has_any(test, &casts_claim)
            && has_any(branches, &casts_claim)
    })
}
