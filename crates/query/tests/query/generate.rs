//! Random filters. Most are well typed, and some lack parentheses so that precedence decides.

use rand::prelude::*;

use crate::samples::{Kind, SAMPLES, Sample, TABLES, quote};

/// In a template, `<Kind>` stands for an expression of that kind, `<same>` and `<list>` for one and several
/// of a kind that is drawn for the template, and `<cmp>` and `<not>` for an operator and an optional NOT.
#[rustfmt::skip]
fn templates(kind: Kind) -> &'static [&'static str] {
    match kind {
        Kind::Bool => &[
            "<same> <cmp> <same>", "<same> <cmp> <same>", "<same> = <same>", "<same> = <same>", "<same> IS <not> NULL", "<same> IS <not> DISTINCT FROM <same>",
            "<same> <not> BETWEEN <same> AND <same>", "<same> <not> IN (<list>)", "<same> <not> IN (<list>)", "<same> <cmp> ANY (ARRAY[<list>])",
            "(<same>, <Number>) <not> IN ((<same>, <Number>), (<same>, <Number>))", "(<same>, <Text>) <cmp> ROW(<same>, <Text>)",
            "ROW(<same>, <Number>, <Instant>) <cmp> ROW(<same>, <Number>, <Instant>)", "(i2, <same>) <not> BETWEEN (<Number>, <same>) AND (<Number>, <same>)",
            "ROW(<same>, <Bool>) IS <not> DISTINCT FROM ROW(<same>, <Bool>)", "jsonb_exists(<Json>, <Text>)",
            "<Bool> AND <Bool>", "<Bool> AND <Bool>", "<Bool> OR <Bool>", "<Bool> OR <Bool>", "NOT <Bool>",
            "<Bool> IS <not> TRUE", "<Bool> IS <not> FALSE", "<Bool> IS <not> UNKNOWN",
            "<Text> <not> LIKE <pattern>", "<Text> <not> ILIKE <pattern>", "<Text> <not> ILIKE <Text>", "<Text> LIKE <pattern> ESCAPE '_'",
            "<Text> !~~* <pattern>", "<Text> ~~ <Text>", "starts_with(<Text>, <Text>)",
            "<Number> <cmp> ANY (<Numbers>)", "<Number> <cmp> ALL (<Numbers>)", "<Text> <cmp> ANY (<Texts>)", "<Text> <> ALL (<Texts>)", "<Mood> = ANY (<Moods>)",
            "<Numbers> @> <Numbers>", "<Texts> <@ <Texts>", "<Numbers> && <Numbers>", "<Moods> && <Moods>",
            "<Json> @> <Json>", "<Json> <@ <Json>", "<Json> ? <key>", "<Json> ?| <Texts>", "<Json> ?& <Texts>", "<Json>::boolean", "<Number>::bool",
        ],
        Kind::Number => &[
            "<Number> + <Number>", "<Number> - <Number>", "<Number> * <Number>", "<Number> / <Number>", "<Number> % <Number>", "- <Number>", "abs(<Number>)",
            "<Number> & <Number>", "<Number> | <Number>", "<Number> # <Number>", "~ <Number>", "<Number> << 15", "<Number> >> 2", "<Number> << 31", "<Number>::smallint", "<Number>::int", "CAST(<Number> AS bigint)",
            "<Number>::numeric", "<Number>::real", "<Number>::double precision", "<Text>::int", "<Bool>::int", "<Json>::numeric", "<Json>::int",
            "length(<Text>)", "cardinality(<Numbers>)", "array_ndims(<Texts>)", "array_length(<Numbers>, <Number>)", "ia[<Number>]", "(<Numbers>)[1][2]", "d - <Instant>",
            "strpos(<Text>, <Text>)", "position((<Text>) IN (<Text>))", "mod(<Number>, <Number>)", "floor(<Number>)", "ceil(<Number>)", "round(<Number>)", "trunc(<Number>)",
            "round(<Number>, <small>)", "trunc(<Number>, <small>)", "extract(<field> FROM <Instant>)", "extract(<field> FROM <Instant>)", "date_part('<field>', <Instant>)",
            "jsonb_array_length(<Json>)",
        ],
        Kind::Text => &[
            "lower(<Text>)", "upper(<Text>)", "<Text> || <Text>", "<Text> || <same>", "<same>::text", "<Text>::varchar", "<Text>::bpchar",
            "<Text> COLLATE \"C\"", "<Json> ->> <key>", "<Json> #>> <Texts>", "(<Texts>)[1]",
            "concat(<same>, <Text>, <Bool>)", "concat_ws(<Text>, <Text>, <same>)", "substring(<Text> FROM <small> FOR <small>)", "substring(<Text> FOR <small>)",
            "substring(<Text>, <Number>)", "substr(<Text>, <Number>, <Number>)", "left(<Text>, <small>)", "right(<Text>, <small>)", "split_part(<Text>, <Text>, <small>)",
            "trim(<Text>)", "trim(LEADING <Text> FROM <Text>)", "trim(TRAILING FROM <Text>)", "btrim(<Text>, <Text>)", "replace(<Text>, <Text>, <Text>)",
            "jsonb_typeof(<Json>)", "jsonb_extract_path_text(<Json>, <Text>, <key>)",
        ],
        Kind::Instant => &[
            "<Instant> + <Interval>", "<Instant> - <Interval>", "<Interval> + <Instant>", "<Instant> + <Number>", "<Instant> - <Number>", "<Instant> + <Time>",
            "<Instant>::date", "<Instant>::timestamp", "<Instant>::timestamp with time zone", "<Instant> AT TIME ZONE 'UTC'", "DATE '2024-01-01'", "TIMESTAMP '2024-01-01 00:00+01'",
            "date_trunc('<field>', <Instant>)", "date_trunc('<field>', <Instant>)", "date(<Instant>)",
        ],
        Kind::Time => &["<Time> + <Interval>", "<Time> - <Interval>", "<Instant>::time"],
        Kind::Interval => &["<Interval> + <Interval>", "<Interval> - <Interval>", "- <Interval>", "<Instant> - <Instant>", "<Time> - <Time>", "INTERVAL '1 day'",
            "justify_days(<Interval>)", "justify_hours(<Interval>)", "justify_interval(<Interval>)", "justify_interval(<Interval> - <Interval>)"],
        Kind::Json => &["<Json> -> <key>", "<Json> #> <Texts>", "<Text>::jsonb", "js::jsonb", "jsonb_extract_path(<Json>, <key>)"],
        Kind::Numbers => &[
            "ARRAY[<Number>, <Number>]", "ARRAY[]::int[]", "<Numbers> || <Numbers>", "<Numbers> || <Number>", "<Number> || <Numbers>",
            "array_append(<Numbers>, <Number>)", "array_prepend(<Number>, <Numbers>)", "array_cat(<Numbers>, <Numbers>)", "<Numbers>::int8[]", "<Numbers>::numeric[]",
        ],
        Kind::Texts => &["ARRAY[<Text>, <Text>]", "<Texts> || <Texts>", "<Texts> || <Text>", "string_to_array(<Text>, <Text>)"],
        Kind::Mood => &["ma[1]"],
        Kind::Moods => &["<Moods> || <Mood>"],
        Kind::Uuid => &["<Uuid>::text::uuid"],
    }
}

const CHOICES: [&str; 7] = [
    "coalesce(<own>, <own>)",
    "greatest(<own>, <own>)",
    "least(<own>, <own>, <own>)",
    "nullif(<own>, <own>)",
    "CASE WHEN <Bool> THEN <own> END",
    "CASE WHEN <Bool> THEN <own> WHEN <Bool> THEN <own> ELSE <own> END",
    "CASE <same> WHEN <same> THEN <own> WHEN <same> THEN <own> ELSE <own> END",
];
const FIELDS: [&str; 12] =
    ["year", "quarter", "MONTH", "week", "day", "hour", "minute", "second", "dow", "isodow", "doy", "epoch"];
const PATTERNS: [&str; 14] =
    ["%", "", "_", "a%", "%B", "a_", "a___", "%a%b%", "a\\%", "a\\_b", "a\\\\%", "%é", "i%", "%σ"];

pub struct Generator {
    pub random: StdRng,
    /// The values of the `$n` so far.
    pub params: Vec<String>,
    /// The column whose values each is from.
    pub param_columns: Vec<&'static str>,
    /// Whether most constants are to be parameters.
    pub prefers_params: bool,
    aliases: usize,
}

impl Generator {
    pub fn new(seed: u64) -> Generator {
        Generator {
            random: StdRng::seed_from_u64(seed),
            params: Vec::new(),
            param_columns: Vec::new(),
            prefers_params: false,
            aliases: 0,
        }
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.random).unwrap()
    }

    fn chance(&mut self, percent: u32) -> bool {
        self.random.random_ratio(percent, 100)
    }

    pub fn sample(&mut self, kind: Option<Kind>) -> &'static Sample {
        SAMPLES
            .iter()
            .filter(|sample| kind.is_none_or(|kind| sample.kind == kind))
            .choose(&mut self.random)
            .unwrap()
    }

    pub fn filter(&mut self) -> String {
        let depth = self.random.random_range(1..=3);
        if self.chance(50) { self.keyed(depth) } else { self.expression(Kind::Bool, depth) }
    }

    pub fn expression(&mut self, kind: Kind, depth: u32) -> String {
        if depth == 0 {
            return self.leaf(kind);
        }
        if kind == Kind::Bool && self.chance(10) {
            return self.subquery(depth);
        }
        let choices = if self.chance(16) { &CHOICES } else { templates(kind) };
        let same = self.sample(None).kind;
        let words =
            ["<own>", "<same>", "<list>", "<cmp>", "<not>", "<pattern>", "<key>", "<small>", "<field>"]
                .map(String::from);
        let kinds = SAMPLES.iter().map(|sample| format!("<{:?}>", sample.kind));
        let holes: Vec<String> = words.into_iter().chain(kinds).collect();
        let (mut rest, mut text) = (self.pick(choices), String::new());
        while let Some((start, place)) =
            (holes.iter().enumerate()).filter_map(|(place, hole)| Some((rest.find(hole)?, place))).min()
        {
            text += &rest[..start];
            text += &match &*holes[place] {
                "<own>" => self.operand(kind, depth),
                "<same>" => self.operand(same, depth),
                "<list>" => self.list(|generator| generator.operand(same, depth.min(2))),
                "<cmp>" => self.pick(&["=", "<>", "!=", "<", "<=", ">", ">="]).into(),
                "<not>" => self.pick(&["", "NOT"]).into(),
                "<small>" => self.pick(&["-2", "-1", "0", "1", "1", "2", "3", "i2", "i4"]).into(),
                "<field>" => self.pick(&FIELDS).into(),
                "<pattern>" => quote(self.pick(&PATTERNS)),
                "<key>" => self.pick(&["'a'", "'a'", "'b'", "'1'", "0", "1", "-1", "t", "i2"]).into(),
                _ => self.operand(SAMPLES[place - 9].kind, depth),
            };
            rest = &rest[start + holes[place].len()..];
        }
        text + rest
    }

    fn list(&mut self, item: impl Fn(&mut Generator) -> String) -> String {
        (0..self.random.random_range(1..=4)).map(|_| item(self)).collect::<Vec<_>>().join(", ")
    }

    fn operand(&mut self, kind: Kind, depth: u32) -> String {
        match (depth == 1 || self.chance(40), self.chance(25)) {
            (true, _) => self.leaf(kind),
            (_, true) => self.expression(kind, depth - 1),
            _ => format!("({})", self.expression(kind, depth - 1)),
        }
    }

    fn leaf(&mut self, kind: Kind) -> String {
        let sample = self.sample(Some(kind));
        if self.chance(55) { sample.name.into() } else { self.constant(sample) }
    }

    fn constant(&mut self, sample: &Sample) -> String {
        let value = self.pick(sample.values);
        if self.prefers_params && self.chance(80) {
            let param = self.param(sample, value);
            return if self.chance(40) { format!("{param}::{}", sample.ty) } else { param };
        }
        match self.random.random_range(0..20) {
            0 => "NULL".into(),
            1..=4 => format!("{}::{}", quote(value), sample.ty),
            5..=7 => self.param(sample, value),
            8..=17 if sample.kind == Kind::Number && !value.contains(['n', 'N', '+']) => value.into(),
            8 => {
                format!("E{}", quote(&value.replace('\\', "\\\\").replace('\n', "\\n").replace('a', "\\x61")))
            }
            8..=17 if sample.kind == Kind::Bool => self.pick(&["true", "FALSE"]).into(),
            _ => quote(value),
        }
    }

    fn param(&mut self, sample: &Sample, value: &str) -> String {
        self.params.push(value.into());
        self.param_columns.push(sample.name);
        format!("${}", self.params.len())
    }

    /// The kind of filter that has paths.
    fn keyed(&mut self, depth: u32) -> String {
        let column = self.joinable();
        let other = if self.chance(70) { column } else { self.sample(Some(column.kind)) };
        match self.random.random_range(0..if depth > 1 { 16 } else { 7 }) {
            0 | 1 => format!("{} = {}", column.name, self.constant(other)),
            2 => format!("{} IN ({})", column.name, self.list(|generator| generator.constant(other))),
            3 => self
                .pick(&["b", "NOT b", "i4 IS NULL", "i2 < i4", "false", "i4 = ANY('{}')", "t IS NOT NULL"])
                .into(),
            4 => self.expression(Kind::Bool, 1),
            5..=8 => self.subquery(depth),
            9 | 10 => format!("({} AND {})", self.keyed(depth - 1), self.keyed(depth - 1)),
            11 | 12 => format!("({} OR {})", self.keyed(depth - 1), self.keyed(depth - 1)),
            13 => format!(
                "CASE WHEN {} THEN {} ELSE {} END",
                self.keyed(1),
                self.keyed(depth - 1),
                self.keyed(1)
            ),
            14 => self.scalar_subquery(),
            _ => format!("({}) {}", self.subquery(depth), self.pick(&["IS NULL", "IS NOT FALSE", "= b"])),
        }
    }

    /// Often one with few values, so that matches are common.
    fn joinable(&mut self) -> &'static Sample {
        if self.chance(50) {
            &SAMPLES[self.pick(&[0, 1, 2, 3, 4, 13, 19])]
        } else {
            &SAMPLES[self.random.random_range(0..20)]
        }
    }

    fn pair(&mut self) -> (&'static str, &'static str) {
        let column = self.joinable();
        (column.name, if self.chance(65) { column.name } else { self.sample(Some(column.kind)).name })
    }

    fn relation(&mut self) -> (String, String) {
        self.aliases += 1;
        (format!("{} r{}", self.pick(&TABLES).0, self.aliases), format!("r{}", self.aliases))
    }

    /// A comparison with a subquery that usually has at most one row, and sometimes none.
    fn scalar_subquery(&mut self) -> String {
        let is_outermost = self.aliases == 0;
        let ((from, alias), (left, right)) = (self.relation(), self.pair());
        let key = match self.random.random_range(0..8) {
            0 | 1 if is_outermost => format!("{alias}.id = a.{}", self.pick(&["id", "i2", "i4"])),
            2 => format!("{alias}.id = (SELECT i2 FROM x WHERE id = {})", self.random.random_range(0..14)),
            3 => self.keyed(1),
            4 => format!("{alias}.id = {} AND {}", self.random.random_range(0..14), self.keyed(1)),
            _ => format!("{alias}.id = {}", self.random.random_range(0..14)),
        };
        let select = |output: &str| format!("(SELECT {output} FROM {from} WHERE {key})");
        let sample = SAMPLES.iter().find(|sample| sample.name == right).unwrap();
        let (constant, equality) = (self.constant(sample), self.pick(&["=", "=", "<>"]));
        let test = match self.random.random_range(0..8) {
            0 => format!("{} {} {constant}", select(right), self.pick(&["=", "<>", "<", ">="])),
            1 => format!("{constant} {} {}", self.pick(&["=", "<>", "<=", ">"]), select(right)),
            2 => format!("{} IS {}NULL", select(right), self.pick(&["", "NOT "])),
            3 => select("b"),
            4 => format!("({left}, b) {equality} {}", select(&format!("{right}, b"))),
            5 => format!("{} {equality} {left}", select(right)),
            _ => format!("{left} {equality} {}", select(right)),
        };
        self.pick(&["#", "#", "NOT #", "(#) IS NULL"]).replace('#', &test)
    }

    fn subquery(&mut self, depth: u32) -> String {
        if self.chance(12) {
            return self.scalar_subquery();
        }
        let is_outermost = self.aliases == 0;
        let (mut from, alias) = self.relation();
        let mut conditions = Vec::new();
        let mut last = alias.clone();
        while self.chance(20) {
            let ((table, joined), (left, right)) = (self.relation(), self.pair());
            from += &format!(" JOIN {table} ON {joined}.{left} = {last}.{right}");
            let column = self.joinable();
            conditions.push(format!(
                "{joined}.{} {} {}",
                column.name,
                self.pick(&["=", "<>", "<>"]),
                self.constant(column)
            ));
            last = if self.chance(50) { joined } else { last };
        }
        if conditions.is_empty() && self.chance(75) {
            conditions.push(format!("({})", self.keyed(depth.max(2) - 1)));
        }
        let is_exists = self.chance(25);
        while is_outermost && self.chance(if is_exists { 55 } else { 15 }) {
            let (left, right) = self.pair();
            conditions.push(format!("a.{left} = {alias}.{right}"));
        }
        let filter = if conditions.is_empty() {
            String::new()
        } else {
            format!(" WHERE {}", conditions.join(" AND "))
        };
        let not = self.pick(&["", "", "NOT "]);
        if is_exists {
            return format!("{not}EXISTS (SELECT {} FROM {from}{filter})", self.pick(&["1", "*"]));
        }
        let (mut lefts, mut outputs) = (Vec::new(), Vec::new());
        for _ in 0..self.pick(&[1, 1, 1, 1, 2, 2, 3, 5]) {
            let (left, right) = self.pair();
            let kind = SAMPLES.iter().find(|sample| sample.name == right).unwrap().kind;
            lefts.push(if self.chance(85) { left.into() } else { self.operand(kind, 2) });
            outputs.push(format!("{alias}.{right}"));
        }
        let operator =
            if self.chance(90) { format!("{not}IN") } else { self.pick(&["= ANY", "<> ALL"]).into() };
        format!("({}) {operator} (SELECT {} FROM {from}{filter})", lefts.join(", "), outputs.join(", "))
    }
}
