//! Recognises the expressions by which a policy reads its user's token, in the form in which Postgres prints them.

use super::super::sql::{Item, bare};

/// A part of the token, by its path among the claims.
#[derive(Debug, PartialEq)]
pub enum SessionValue {
    /// The setting in which PostgREST puts all the claims.
    Setting,
    Json(Vec<String>),
    /// A claim, and the type that it is read as.
    Claim(Vec<String>, &'static str),
}

/// `settings` pairs the names of the application's own settings with claims.
pub fn recognise(expression: &[Item], settings: &[(String, String)]) -> Option<SessionValue> {
    use SessionValue::{Claim, Json, Setting};
    match bare(expression) {
        [Item::Parentheses(select)] => {
            recognise(selected(select)?, settings).filter(|it| !matches!(it, Claim(_, "text[]")))
        }
        [schema, dot, name, Item::Parentheses(none)]
            if schema.is("auth") && dot.is(".") && none.is_empty() =>
        {
            match name.name()? {
                "jwt" => Some(Json(Vec::new())),
                "uid" => Some(Claim(vec!["sub".into()], "uuid")),
                name @ ("role" | "email") => Some(Claim(vec![name.into()], "text")),
                _ => None,
            }
        }
        [function, Item::Parentheses(arguments)] if function.is("current_setting") => {
            let name = arguments.first()?.text()?;
            let own = settings.iter().find(|(setting, _)| setting == name).map(|(_, claim)| &**claim);
            match own.or(name.strip_prefix("request.jwt.claim.")) {
                Some(claim) => Some(Claim(vec![claim.into()], "text")),
                None => (name == "request.jwt.claims").then_some(Setting),
            }
        }
        // The setting is empty between requests.
        [function, Item::Parentheses(arguments)] if function.is("nullif") => {
            let [value @ .., _, empty, _, _] = &arguments[..] else { return None };
            recognise(value, settings).filter(|it| *it == Setting && empty.text() == Some(""))
        }
        [function, Item::Parentheses(argument)]
            if function.is_any("jsonb_array_elements_text json_array_elements_text") =>
        {
            let Json(path) = recognise(argument, settings)? else { return None };
            Some(Claim(path, "text[]"))
        }
        [value @ .., operator, key, cast, _] | [value @ .., operator, key, cast, _, _, _]
            if operator.is_any("-> ->> #> #>>")
                && cast.is("::")
                && bare(expression).last()?.is_any("text ]") =>
        {
            let (Json(mut path), key) = (recognise(value, settings)?, key.text()?) else { return None };
            match operator.is_any("#> #>>") {
                true if key.contains('"') => return None,
                true => path.extend(key.strip_prefix('{')?.strip_suffix('}')?.split(',').map(String::from)),
                false => path.push(key.into()),
            }
            // In a JSON pointer a number is also an index of a list.
            let is_clear = path.iter().all(|name| name.parse::<i64>().is_err());
            is_clear.then(|| if operator.is_any("-> #>") { Json(path) } else { Claim(path, "text") })
        }
        [value, cast, ty] if cast.is("::") && ty.is_any("json jsonb") => {
            match recognise(std::slice::from_ref(value), settings)? {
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
