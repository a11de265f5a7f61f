//! Parses a query string, which names a shape in either protocol. Applications add parameters of their own, so unknown
//! ones are ignored, unless they look like ours mistyped.

use std::borrow::Cow;
use std::collections::BTreeMap;

use sv_query::{Grouping, QueryError, ReplicaMode, Shape, Window};

use super::misspellings;
use crate::transport::problem::Problem;

pub type Text<'a> = Option<Cow<'a, str>>;

pub const NO_SUBSETS: &str = "Electric's subsets are not supported, because its client can miss changes or keep deleted \
    rows when it loads them. Use an eager collection, or @sharedview/client/tanstack with a narrower query";

/// The names that [`Parameters::parse`] reads, apart from two aliases.
const NAMES: [&str; 28] = [
    "table",
    "where",
    "params",
    "columns",
    "queryable_columns",
    "order_by",
    "limit",
    "grows_from",
    "include",
    "group_by",
    "select",
    "spare_values",
    "replica",
    "log",
    "offset",
    "handle",
    "expired_handle",
    "cursor",
    "live",
    "live_sse",
    "ticket_for",
    "secret",
    "shared_cache_secret",
    "subset__where",
    "subset__params",
    "subset__order_by",
    "subset__limit",
    "subset__offset",
];

/// Whether a request for a named shape gives the name a meaning, so that the shape cannot use it for a value.
pub fn is_reserved(name: &str) -> bool {
    let free =
        ["params", "group_by", "select", "spare_values", "ticket_for", "secret", "shared_cache_secret"];
    NAMES.contains(&name) && !free.contains(&name) || is_numbered_or_part(name)
}

fn is_numbered_or_part(name: &str) -> bool {
    name.starts_with("params[") || name.starts_with("subset__")
}

/// The parameters as they were sent.
#[derive(Debug, Default)]
pub struct Parameters<'a> {
    pub handle: Text<'a>,
    pub secret: Text<'a>,
    /// The proxy says that anybody may have this shape, and so shared caches too. It does so by the name that it gives the
    /// secret, since a client could add any other parameter to a request that the proxy passes on.
    pub is_for_shared_caches: bool,
    /// Whether it has a `subset__` parameter. Ignoring one would answer another question than was asked.
    pub asks_for_subset: bool,
    /// The user for whom a proxy wants a ticket.
    pub ticket_for: Text<'a>,
    query: &'a str,
    table: Text<'a>,
    filter: Text<'a>,
    params: BTreeMap<u32, String>,
    columns: Text<'a>,
    queryable_columns: Text<'a>,
    order_by: Text<'a>,
    limit: Text<'a>,
    group_by: Text<'a>,
    select: Text<'a>,
    spare_values: Text<'a>,
    replica: Text<'a>,
    pub grows_from: Text<'a>,
    pub include: Text<'a>,
    pub log: Text<'a>,
    pub offset: Text<'a>,
    pub expired_handle: Text<'a>,
    pub cursor: Text<'a>,
    pub live: Text<'a>,
    pub live_sse: Text<'a>,
    pub experimental_live_sse: Text<'a>,
    pub has_cache_buster: bool,
    pub takes_schema_in_body: bool,
}

/// A repeated parameter is refused. If a proxy appends its `where` to the client's, neither may silently win.
fn repeated(parameter: &'static str) -> Problem {
    Problem::invalid(parameter, "it is given twice: send it once")
}

/// An unset variable in a template gives an empty value. Taking that for none would drop a restriction.
pub fn refuse_blank(parameter: &'static str, value: Option<&str>) -> Result<(), QueryError> {
    match value.is_some_and(|value| value.trim().is_empty()) {
        true => Err(QueryError {
            parameter,
            message: format!("`{parameter}` is empty: fill it in, or leave it out"),
        }),
        false => Ok(()),
    }
}

impl<'a> Parameters<'a> {
    pub fn parse(query: &'a str) -> Result<Parameters<'a>, Problem> {
        let mut this = Parameters { query, ..Parameters::default() };
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            let (name, slot) = match &*name {
                "table" => ("table", &mut this.table),
                "where" => ("where", &mut this.filter),
                "columns" => ("columns", &mut this.columns),
                "queryable_columns" => ("queryable_columns", &mut this.queryable_columns),
                "order_by" => ("order_by", &mut this.order_by),
                "limit" => ("limit", &mut this.limit),
                "group_by" => ("group_by", &mut this.group_by),
                "select" => ("select", &mut this.select),
                "spare_values" => ("spare_values", &mut this.spare_values),
                "grows_from" => ("grows_from", &mut this.grows_from),
                "include" => ("include", &mut this.include),
                "replica" => ("replica", &mut this.replica),
                "log" => ("log", &mut this.log),
                "offset" => ("offset", &mut this.offset),
                "handle" => ("handle", &mut this.handle),
                "expired_handle" => ("expired_handle", &mut this.expired_handle),
                "cursor" => ("cursor", &mut this.cursor),
                "live" => ("live", &mut this.live),
                "live_sse" => ("live_sse", &mut this.live_sse),
                "experimental_live_sse" => ("experimental_live_sse", &mut this.experimental_live_sse),
                "ticket_for" => ("ticket_for", &mut this.ticket_for),
                "secret" | "api_secret" => ("secret", &mut this.secret),
                "shared_cache_secret" => {
                    this.is_for_shared_caches = true;
                    ("secret", &mut this.secret)
                }
                name => {
                    this.asks_for_subset |= name.starts_with("subset__");
                    this.has_cache_buster |= name == "cache-buster";
                    this.takes_schema_in_body |= name == "schema_in_body" && value == "true";
                    if let Some(number) = name.strip_prefix("params[") {
                        this.add_param(number, value.into_owned())?;
                    }
                    continue;
                }
            };
            if slot.replace(value).is_some() {
                return Err(repeated(name));
            }
        }
        Ok(this)
    }

    fn add_param(&mut self, number: &str, value: String) -> Result<(), Problem> {
        let number = number.strip_suffix(']').and_then(|number| number.parse().ok());
        let number =
            number.ok_or_else(|| Problem::invalid("params", "write params[1], params[2] and so on"))?;
        self.params.insert(number, value).map_or(Ok(()), |_| Err(repeated("params")))
    }

    /// The value of a parameter that is not part of the protocol, for a named shape.
    pub fn other(&self, name: &str) -> Result<String, Problem> {
        let mut values = form_urlencoded::parse(self.query.as_bytes()).filter(|(other, _)| other == name);
        match (values.next(), values.next()) {
            (Some((_, value)), None) => Ok(value.into_owned()),
            _ => Err(Problem::invalid("params", format!("this shape needs one value for `{name}`"))),
        }
    }

    /// Refuses a parameter that is nearly one of ours, or is another word for one that is missing, unless a named shape has declared it.
    pub fn check_spelling(&self, is_declared: impl Fn(&str) -> bool) -> Result<(), Problem> {
        let is_read = |name: &str| {
            NAMES.contains(&name) && name != "params" || is_numbered_or_part(name) || is_declared(name)
        };
        // The values are most of the text, and need not be decoded again.
        let names =
            self.query.split('&').filter(|it| !it.is_empty()).map(|it| it.split('=').next().unwrap_or(it));
        let decode = |name| form_urlencoded::parse(str::as_bytes(name)).next().unwrap_or_default().0;
        for name in names.map(decode).filter(|name| !is_read(name)) {
            let missing = || misspellings::synonym(&name).filter(|ours| !self.has_restriction(ours));
            if let Some(meant) = misspellings::meant(&name, &NAMES).or_else(missing) {
                let spelling = if meant == "params" { "params[1]" } else { meant };
                return Err(Problem::invalid(meant, misspellings::advice(&name, spelling)));
            }
        }
        Ok(())
    }

    fn has_restriction(&self, name: &str) -> bool {
        match name {
            "where" => self.filter.is_some(),
            "columns" => self.columns.is_some() || self.queryable_columns.is_some(),
            _ => self.limit.is_some(),
        }
    }

    /// The name of the first parameter that chooses a table or columns, if the request has any.
    pub fn defines_a_shape(&self) -> Option<&'static str> {
        let given = [
            ("table", self.table.is_some()),
            ("columns", self.columns.is_some() || self.queryable_columns.is_some()),
        ];
        given.into_iter().find_map(|(name, given)| given.then_some(name))
    }

    /// The filter, values, window and aggregate by which the request narrows a named shape.
    pub fn narrowing(&self, is_declared: impl Fn(&str) -> bool) -> Result<Shape, QueryError> {
        let given = [("where", &self.filter), ("order_by", &self.order_by), ("limit", &self.limit)];
        given.iter().try_for_each(|(name, text)| refuse_blank(name, text.as_deref()))?;
        self.check_params_are_used()?;
        let window = Window::new(self.order_by.as_deref().map(String::from), self.limit.as_deref())?;
        let filter = self.filter.as_deref().map(String::from);
        Ok(Shape {
            filter,
            params: self.params.clone(),
            window,
            grouping: self.grouping(is_declared)?,
            ..Shape::default()
        })
    }

    /// A named shape may have declared one of these names before it had a meaning of ours, and then keeps it.
    fn grouping(&self, is_declared: impl Fn(&str) -> bool) -> Result<Option<Box<Grouping>>, QueryError> {
        let [group_by, select, spare] =
            [("group_by", &self.group_by), ("select", &self.select), ("spare_values", &self.spare_values)]
                .map(|(name, text)| text.as_deref().filter(|_| !is_declared(name)));
        refuse_blank("group_by", group_by)?;
        refuse_blank("select", select)?;
        Grouping::new(group_by, select, spare)
    }

    fn check_params_are_used(&self) -> Result<(), QueryError> {
        match self.filter.is_none() && !self.params.is_empty() {
            true => Err(QueryError {
                parameter: "where",
                message: "there are `params`, but no `where` to use them in".into(),
            }),
            false => Ok(()),
        }
    }

    pub fn replica(&self) -> Result<ReplicaMode, Problem> {
        match self.replica.as_deref() {
            None | Some("default") => Ok(ReplicaMode::Default),
            Some("full") => Ok(ReplicaMode::Full),
            Some(_) => Err(Problem::invalid("replica", "it must be `default` or `full`")),
        }
    }

    /// Builds the shape, moving its text out of the parameters.
    pub fn shape(&mut self) -> Result<Shape, Problem> {
        self.check_spelling(|_| false)?;
        for (name, text) in [
            ("where", &self.filter),
            ("columns", &self.columns),
            ("queryable_columns", &self.queryable_columns),
            ("order_by", &self.order_by),
            ("limit", &self.limit),
            ("ticket_for", &self.ticket_for),
        ] {
            refuse_blank(name, text.as_deref())?;
        }
        self.check_params_are_used()?;
        let given = |text: &mut Text| text.take().filter(|text| !text.is_empty()).map(Cow::into_owned);
        let table =
            given(&mut self.table).ok_or_else(|| Problem::invalid("table", "name the table to sync"))?;
        // A proxy sends `queryable_columns` to hide the other columns, so ignoring it would leak them.
        let columns = match (given(&mut self.columns), self.queryable_columns()) {
            (Some(columns), Some(allowed)) if !names(&columns).all(|a| names(&allowed).any(|b| a == b)) => {
                return Err(Problem::invalid("columns", "they must all be among `queryable_columns`"));
            }
            (columns, allowed) => columns.or(allowed),
        };
        let params = std::mem::take(&mut self.params);
        let (filter, replica) = (given(&mut self.filter), self.replica()?);
        let window = Window::new(given(&mut self.order_by), given(&mut self.limit).as_deref())?;
        Ok(Shape {
            table,
            filter,
            params,
            columns,
            replica,
            window,
            grouping: self.grouping(|_| false)?,
            ..Shape::default()
        })
    }

    pub fn queryable_columns(&self) -> Option<String> {
        self.queryable_columns.as_deref().map(str::to_owned)
    }

    pub fn wants_only_changes(&self) -> bool {
        self.log.as_deref() == Some("changes_only")
    }
}

/// The names in a comma list, unquoted or folded as in SQL.
fn names(list: &str) -> impl Iterator<Item = String> {
    let mut quoted = false;
    let split = list.split(move |character| {
        quoted ^= character == '"';
        character == ',' && !quoted
    });
    split.map(str::trim).map(|name| match name.strip_prefix('"').and_then(|name| name.strip_suffix('"')) {
        Some(name) => name.replace("\"\"", "\""),
        None => name.to_ascii_lowercase(),
    })
}
