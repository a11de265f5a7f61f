//! Tells a mistyped parameter of ours from one that an application or a proxy has added.
//!
//! The second kind must be ignored. But to ignore `wher=` would send the whole table.

/// This prefix is what remains of an `&` that was escaped for HTML.
const ESCAPED: &str = "amp;";

/// What other APIs call our restrictions.
const SYNONYMS: [(&str, &[&str]); 3] = [
    (
        "where",
        &[
            "filter",
            "filter_by",
            "row_filter",
            "condition",
            "predicate",
            "criteria",
            "where_clause",
            "where_sql",
            "sql",
        ],
    ),
    (
        "columns",
        &[
            "fields",
            "cols",
            "attributes",
            "projection",
            "column_names",
            "column_list",
            "allowed_columns",
            "only_columns",
            "select_columns",
            "exclude_columns",
        ],
    ),
    ("limit", &["top", "take", "max_rows", "row_limit", "max_results"]),
];

/// The restriction for which `name` is another word, or its plural. No slip counts, since `project_id` is near `projection`.
pub fn synonym(name: &str) -> Option<&'static str> {
    let given = letters(name.trim_start_matches(ESCAPED));
    let is_given = |other: &&str| matches!(given.strip_prefix(&letters(other)), Some("" | "s"));
    SYNONYMS.iter().find(|(_, others)| others.iter().any(is_given)).map(|(ours, _)| *ours)
}

/// Returns the one of `ours` that `name` was probably meant to be. `name` is not itself among them.
///
/// Case and punctuation do not count, and nor does an index such as `[0]`. Beyond that, a longer name may have more
/// slips: `limt` is a mistake, but `like` and `blog` are other words than `live` and `log`.
pub fn meant(name: &str, ours: &[&'static str]) -> Option<&'static str> {
    nearest(name.trim_start_matches(ESCAPED), ours.iter().copied())
}

/// The name that differs least from this one, if a slip would explain the difference.
pub fn nearest<'a>(name: &str, ours: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let given = letters(name);
    let slips = |own: &str| {
        let own = letters(own);
        let allowed = if own.len() < 10 { 1 } else { 2 };
        if own.len().abs_diff(given.len()) > allowed {
            return None;
        }
        let is_reordered = own.len() == given.len() && own.chars().all(|letter| given.contains(letter));
        let slips = strsim::osa_distance(&own, &given);
        (slips <= allowed && (own.len() > 4 || is_reordered)).then_some(slips)
    };
    ours.filter(|_| !given.is_empty()).filter_map(|own| Some((slips(own)?, own))).min().map(|(_, own)| own)
}

fn letters(name: &str) -> String {
    let before_index = name.split('[').next().unwrap_or_default();
    before_index.chars().filter(char::is_ascii_alphanumeric).map(|it| it.to_ascii_lowercase()).collect()
}

/// What to tell whoever sent `name`, which is cut short since it can be as long as the request.
pub fn advice(name: &str, meant: &str) -> String {
    format!("there is no `{name:.40}`: did you mean `{meant}`? If it is a parameter of your own, rename it")
}
