//! Recognises the expressions by which a policy reads its user's token, in the form in which Postgres prints them.

use anyhow::Result;
use sv_postgres::Describer;

use super::super::arguments::RoleArguments;
use super::super::sql::{Item, bare};
use super::catalog::{self, Function};

/// What is known of the sessions in which the policies are applied.
pub struct Session {
    pub search_paths: Vec<String>,
    /// The names of the application's own settings, with their claims.
    settings: Vec<(String, String)>,
    /// The functions in `auth` that do what Supabase's do. Any other is written out like the application's own.
    token_readers: Vec<&'static str>,
}

impl Session {
    pub async fn of(
        database: &mut Describer,
        RoleArguments { role, setting }: &RoleArguments,
    ) -> Result<Session> {
        let search_paths = catalog::search_paths(database, role).await?;
        let mut session = Session { search_paths, settings: setting.clone(), token_readers: Vec::new() };
        for (name, claim) in [("jwt", ""), ("uid", "sub"), ("role", "role"), ("email", "email")] {
            let function = Function::find(database, ("auth", name), 0, role).await?;
            if function.is_some_and(|it| it.body().is_ok_and(|body| session.only_reads(claim, &body))) {
                session.token_readers.push(name);
            }
        }
        Ok(session)
    }

    /// Whether a function's body has nothing but what it takes to get this claim from PostgREST's settings.
    fn only_reads(&self, claim: &str, body: &[Item]) -> bool {
        let texts =
            ["", claim, "request.jwt.claims", "request.jwt.claim", &format!("request.jwt.claim.{claim}")];
        body.iter().all(|item| match item {
            Item::Parentheses(inner) => self.only_reads(claim, inner),
            _ if let Some(text) = item.text() => texts.contains(&text),
            _ if item.is_any("auth . jwt") => self.token_readers.contains(&"jwt"),
            _ => item
                .is_any("select return coalesce nullif current_setting true , ; :: ->> json jsonb text uuid"),
        })
    }
}

/// A part of the token, by its path among the claims.
#[derive(Debug, PartialEq)]
pub enum SessionValue {
    /// The setting in which PostgREST puts all the claims.
    Setting,
    Json(Vec<String>),
    /// A claim, and the type that it is read as.
    Claim(Vec<String>, &'static str),
}

pub fn recognise(expression: &[Item], session: &Session) -> Option<SessionValue> {
    use SessionValue::{Claim, Json, Setting};
    match bare(expression) {
        [Item::Parentheses(select)] => {
            recognise(selected(select)?, session).filter(|it| !matches!(it, Claim(_, "text[]")))
        }
        [schema, dot, name, Item::Parentheses(none)]
            if schema.is("auth") && dot.is(".") && none.is_empty() =>
        {
            match name.name().filter(|it| session.token_readers.contains(it))? {
                "jwt" => Some(Json(Vec::new())),
                "uid" => Some(Claim(vec!["sub".into()], "uuid")),
                name @ ("role" | "email") => Some(Claim(vec![name.into()], "text")),
                _ => None,
            }
        }
        [function, Item::Parentheses(arguments)] if function.is("current_setting") => {
            let name = arguments.first()?.text()?;
            let own = session.settings.iter().find(|(setting, _)| setting == name).map(|(_, claim)| &**claim);
            match own.or(name.strip_prefix("request.jwt.claim.")) {
                Some(claim) => Some(Claim(vec![claim.into()], "text")),
                None => (name == "request.jwt.claims").then_some(Setting),
            }
        }
        // The setting is empty between requests.
        [function, Item::Parentheses(arguments)] if function.is("nullif") => {
            let [value @ .., _, empty, _, _] = &arguments[..] else { return None };
            recognise(value, session).filter(|it| *it == Setting && empty.text() == Some(""))
        }
        [function, Item::Parentheses(argument)]
            if function.is_any("jsonb_array_elements_text json_array_elements_text") =>
        {
            let Json(path) = recognise(argument, session)? else { return None };
            Some(Claim(path, "text[]"))
        }
        [value @ .., operator, key, cast, _] | [value @ .., operator, key, cast, _, _, _]
            if operator.is_any("-> ->> #> #>>")
                && cast.is("::")
                && bare(expression).last()?.is_any("text ]") =>
        {
            let (Json(mut path), key) = (recognise(value, session)?, key.text()?) else { return None };
            match operator.is_any("#> #>>") {
                true if key.contains('"') => return None,
                true => path.extend(key.strip_prefix('{')?.strip_suffix('}')?.split(',').map(String::from)),
                false => path.push(key.into()),
            }
            // In a JSON pointer a number is also an index of a list, and a name that begins with a slash is a pointer.
            let is_clear = path.iter().all(|name| name.parse::<i64>().is_err() && !name.starts_with('/'));
            is_clear.then(|| if operator.is_any("-> #>") { Json(path) } else { Claim(path, "text") })
        }
        [value, cast, ty] if cast.is("::") && ty.is_any("json jsonb") => {
            match recognise(std::slice::from_ref(value), session)? {
                Setting => Some(Json(Vec::new())),
                Json(path) => Some(Json(path)),
                Claim(..) => None,
            }
        }
        _ => None,
    }
}

/// The expression of a `SELECT` that has nothing else.
pub fn selected(select: &[Item]) -> Option<&[Item]> {
    match select {
        _ if select.iter().any(|it| {
            it.is_any("from where , union except intersect limit offset having fetch distinct")
        }) =>
        {
            None
        }
        [first, value @ .., alias, _] if first.is("select") && alias.is("as") => Some(value),
        [first, value @ ..] if first.is("select") => Some(value),
        _ => None,
    }
}

/// The name of a claim in a file of shapes.
pub fn claim_name(path: &[String]) -> String {
    match path {
        [name] => name.clone(),
        _ => path.iter().map(|name| format!("/{}", name.replace('~', "~0").replace('/', "~1"))).collect(),
    }
}
