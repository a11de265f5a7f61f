//! Named subqueries, which let a file of shapes state a rule of access once.
//!
//! A call such as `my_teams()` is replaced by the subquery's text when the file is read. So the rest of the engine sees
//! the filter that the operator would otherwise have written out, with the same plan and the same handle.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Deserialize;
use sv_query::Lexeme;

use super::claims::Param;
use super::misspellings;

/// Subqueries that each call another twice would double the text at every level.
const MAX_BYTES: usize = 256 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Subquery {
    sql: String,
    /// Its `$1`, `$2` and so on are its own, whatever the caller's are.
    #[serde(default)]
    params: Vec<Param>,
}

pub struct Subqueries(pub BTreeMap<String, Subquery>);

impl Subqueries {
    /// Checks a subquery by itself, so that a mistake in it is not blamed on the shapes that call it.
    pub fn check(&self, name: &str) -> Result<(), String> {
        if !matches!(&Lexeme::split(name)?[..], [(_, word @ Lexeme::Word(_))] if word.is(name))
            || name == "now"
        {
            return Err("give it a name of your own in lower case, such as `my_teams`".into());
        }
        let Subquery { sql, params } = &self.0[name];
        let (tokens, mut depth) = (Lexeme::split(sql)?, 0);
        // With `a) OR (b`, the text would reach outside the parentheses that it is given.
        let stays_inside = tokens.iter().all(|(_, token)| {
            depth += i32::from(token.is("(")) - i32::from(token.is(")"));
            depth >= 0
        });
        if tokens.is_empty() {
            return Err("`sql` is empty".into());
        } else if !stays_inside || depth != 0 {
            return Err("its parentheses do not match".into());
        }
        for (number, param) in (1..).zip(params) {
            if let Param::Claim(claim) = param
                && !tokens.iter().any(|(_, token)| *token == Lexeme::Param(number))
            {
                return Err(unused_claim("sql", number, &claim.name));
            }
        }
        self.expand_within(sql, params, &mut Vec::new(), &[name]).map(drop)
    }

    /// Writes out the calls in a shape's filter, and adds the values that they need to the shape's own.
    pub fn expand(&self, filter: &str, params: &mut Vec<Param>) -> Result<String, String> {
        self.expand_within(filter, &params.clone(), params, &[])
    }

    /// `callers` are the subqueries that are being written out. The last has `sql` and `own`.
    fn expand_within(
        &self,
        sql: &str,
        own: &[Param],
        all: &mut Vec<Param>,
        callers: &[&str],
    ) -> Result<String, String> {
        let (places, tokens): (Vec<_>, Vec<_>) = Lexeme::split(sql)?.into_iter().unzip();
        let (mut text, mut copied) = (String::new(), 0);
        for (at, token) in tokens.iter().enumerate() {
            let (replaced, replacement) = match token {
                Lexeme::Param(number) => {
                    let param = (*number as usize).checked_sub(1).and_then(|index| own.get(index));
                    let param =
                        param.ok_or_else(|| format!("the filter uses ${number}: add it to `params`"))?;
                    if callers.is_empty() {
                        continue;
                    }
                    let index = all.iter().position(|other| other == param).unwrap_or_else(|| {
                        all.push(param.clone());
                        all.len() - 1
                    });
                    (at..at + 1, format!("${}", index + 1))
                }
                Lexeme::Word(name)
                    if has_at(&tokens, at + 1, "( )") && !has_at(&tokens, at.wrapping_sub(1), ".") =>
                {
                    let Some(called) = self.find(name, callers)? else { continue };
                    let body = called.sql.trim_ascii();
                    let body = self.expand_within(body, &called.params, all, &[callers, &[name]].concat())?;
                    let end_of_comment = if body.contains("--") { "\n" } else { "" };
                    (with_wrapping(&tokens, at..at + 3), format!("({body}{end_of_comment})"))
                }
                _ if token.is(";") && at + 1 == tokens.len() && !callers.is_empty() => {
                    (at..at + 1, String::new())
                }
                _ => continue,
            };
            text += &sql[copied..places[replaced.start].start];
            text += &replacement;
            copied = places[replaced.end - 1].end;
            if text.len() > MAX_BYTES {
                return Err(format!("with its subqueries written out, it has over {MAX_BYTES} bytes"));
            }
        }
        Ok(text + &sql[copied..])
    }

    /// Any other call is left for the parser to judge.
    fn find(&self, name: &str, callers: &[&str]) -> Result<Option<&Subquery>, String> {
        match self.0.get(name) {
            _ if callers.contains(&name) => Err(format!("{name}() calls itself")),
            None if let Some(meant) = misspellings::nearest(name, self.0.keys().map(String::as_str)) => {
                Err(format!("there is no subquery {name}(): did you mean {meant}()?"))
            }
            found => Ok(found),
        }
    }
}

pub fn unused_claim(key: &str, number: u32, claim: &str) -> String {
    format!(
        "`{key}` does not use ${number}, so the claim `{claim}` restricts nothing: use it, or take it out of `params`"
    )
}

/// The tokens of a call, with those that SQL would put around the call of a function to make it a subquery.
fn with_wrapping(tokens: &[Lexeme], call: Range<usize>) -> Range<usize> {
    let start_of = |opening: &str| {
        call.start.checked_sub(opening.split(' ').count()).filter(|start| has_at(tokens, *start, opening))
    };
    let is_operator =
        |at: usize| ["in", "exists", "any", "some", "all"].iter().any(|it| has_at(tokens, at, it));
    let start = start_of("( select")
        .or_else(|| start_of("( select * from"))
        .or_else(|| start_of("(").filter(|start| is_operator(start.wrapping_sub(1))));
    // `EXISTS (SELECT f())` is always true in SQL if `f` returns one value. The parser refuses it.
    let is_unclear = has_at(tokens, call.start.wrapping_sub(3), "exists ( select");
    start
        .filter(|_| has_at(tokens, call.end, ")") && !is_unclear)
        .map_or(call.clone(), |start| start..call.end + 1)
}

/// Whether these tokens, which are separated by spaces, begin at that index.
fn has_at(tokens: &[Lexeme], at: usize, wanted: &str) -> bool {
    let mut rest = tokens.get(at..).unwrap_or_default().iter();
    wanted.split(' ').all(|wanted| rest.next().is_some_and(|token| token.is(wanted)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn subqueries() -> Subqueries {
        let file = r#"
            my_teams = { sql = "SELECT t FROM m WHERE u = $1;", params = [{ claim = "sub" }] }
            mine = { sql = "o = $1 OR t IN my_teams(); -- $2", params = [{ claim = "org" }] }
            ring = { sql = "round()" }
            round = { sql = "NOT ring()" }
            escapes = { sql = "a) OR (true" }
            borrows = { sql = "a = $1" }
            forgets = { sql = "a = '$1'", params = [{ claim = "sub" }] }"#;
        Subqueries(toml::from_str(file).unwrap())
    }

    #[test]
    fn a_call_becomes_the_text_that_one_would_have_written() {
        let expand = |filter: &str| {
            let mut params = vec![Param::Request("label".into())];
            (subqueries().expand(filter, &mut params).unwrap(), params.len())
        };
        for call in ["my_teams()", "(MY_TEAMS ())", "(SELECT my_teams())", "(select * from my_teams())"] {
            assert_eq!(
                expand(&format!("t IN {call} AND l = $1")),
                ("t IN (SELECT t FROM m WHERE u = $2) AND l = $1".into(), 2)
            );
        }
        let teams = "(SELECT t FROM m WHERE u = $3)";
        assert_eq!(
            expand("mine() AND abs(my_teams())"),
            (format!("(o = $2 OR t IN {teams} -- $2\n) AND abs({teams})"), 3)
        );
        let no_calls = "a = 'mine()' /* mine() */ AND app.mine() AND mine = $$mine()$$";
        assert_eq!(expand(no_calls), (no_calls.into(), 1));
    }

    #[test]
    fn a_slip_in_a_subquery_is_refused() {
        for (name, advice) in [
            ("ring", "calls itself"),
            ("escapes", "parentheses"),
            ("borrows", "uses $1"),
            ("forgets", "restricts nothing"),
        ] {
            assert!(subqueries().check(name).unwrap_err().contains(advice), "{name}");
        }
        assert!(
            subqueries()
                .expand("t IN my_teams() AND a = $1", &mut Vec::new())
                .unwrap_err()
                .contains("uses $1")
        );
        assert!(
            subqueries().expand("t IN my_team()", &mut Vec::new()).unwrap_err().contains("mean my_teams()")
        );
    }
}
