//! Random predicates, and the slow, obvious way to evaluate them. It shares nothing with the engine.
//! The serve role's own tests include this file too.

use rand::Rng;

pub const TABLES: [&str; 3] = ["t0", "t1", "t2"];
pub const COLUMNS: [&str; 4] = ["id", "a", "b", "c"];
pub const DOMAIN: i64 = 5;

pub type Values = Vec<Option<i64>>;
pub type Database = [Vec<Values>; 3];

const SECOND: i64 = 1_000_000;
const DAY: i64 = 86_400 * SECOND;

/// Is given `at` and `now()`, in microseconds.
type TimeTest = fn(Option<i64>, i64) -> Option<bool>;

pub const TIMED: [(&str, TimeTest); 12] = [
    ("at > now()", |at, now| Some(at? > now)),
    ("at < now() + interval '20 seconds'", |at, now| Some(at? < now + 20 * SECOND)),
    ("at BETWEEN now() - interval '30 seconds' AND now()", |at, now| {
        Some((now - 30 * SECOND..=now).contains(&at?))
    }),
    ("coalesce(at, 'infinity') >= current_timestamp", |at, now| Some(at.is_none_or(|at| at >= now))),
    ("now() - at < interval '15 seconds'", |at, now| Some(now - at? < 15 * SECOND)),
    ("at + interval '10 seconds' = now()", |at, now| Some(at? + 10 * SECOND == now)),
    ("interval '10 seconds' <= now() - at", |at, now| Some(10 * SECOND <= now - at?)),
    ("at - now() > interval '10 seconds'", |at, now| Some(at? - now > 10 * SECOND)),
    ("at::date = (now() AT TIME ZONE 'UTC')::date", |at, now| Some(at?.div_euclid(DAY) == now / DAY)),
    ("at >= (now() AT TIME ZONE 'UTC')::date - 1", |at, now| Some(at? >= (now / DAY - 1) * DAY)),
    ("extract(dow FROM at) < extract(dow FROM (now() AT TIME ZONE 'UTC')::date)", |at, now| {
        Some((at?.div_euclid(DAY) + 4) % 7 < (now / DAY + 4) % 7)
    }),
    ("now() < '1970-01-01 00:01:00'", |_, now| Some(now < 60 * SECOND)),
];

/// A constant is an index into the subscription's parameters, so that many subscriptions share a plan.
pub enum Predicate {
    Equals(usize, usize),
    Above(usize, usize),
    /// The column equals one of the first few parameters. An empty list is written `1 = 0`.
    Among(usize, usize),
    /// One of [`TIMED`]. The table must have a column `at`, which is `c` times the fifth parameter after 1970. The fourth is `now()`.
    #[allow(dead_code, reason = "the serve role's tests do not use it")]
    Timed(usize),
    In(Inner),
    /// An `EXISTS`. It is uncorrelated if the subquery has no output columns.
    Exists(Inner),
    Not(Box<Predicate>),
    Unknown(Box<Predicate>),
    And(Box<Predicate>, Box<Predicate>),
    Or(Box<Predicate>, Box<Predicate>),
}

/// A subquery, whose `output` columns are compared with the outer row's `left`.
pub struct Inner {
    pub left: Vec<usize>,
    pub table: usize,
    pub output: Vec<usize>,
    pub filter: Box<Predicate>,
}

impl Inner {
    pub fn random(rng: &mut impl Rng, width: usize, filter: Predicate) -> Inner {
        let mut columns = || (0..width).map(|_| rng.random_range(1..4)).collect();
        Inner { left: columns(), output: columns(), table: rng.random_range(0..3), filter: filter.into() }
    }

    fn truths(&self, rows: &[Values], database: &Database, params: &[i64]) -> Vec<Truth> {
        let result = self.filter.select(self.table, database, params);
        let equals = |a: &Values, b: &Values| {
            self.left.iter().zip(&self.output).map(|(l, o)| equal(a[*l], b[*o])).min().unwrap_or(TRUE)
        };
        rows.iter().map(|row| result.iter().map(|other| equals(row, other)).max().unwrap_or(FALSE)).collect()
    }
}

impl Predicate {
    pub fn random(rng: &mut impl Rng, depth: u32) -> Predicate {
        let (column, constant) = (rng.random_range(1..4), rng.random_range(0..3));
        let kind = rng.random_range(0..if depth == 0 { 5 } else { 24 });
        let mut inner = || Box::new(Predicate::random(rng, depth - 1));
        match kind {
            0..3 => Predicate::Equals(column, constant),
            3 => Predicate::Above(column, constant),
            4 => Predicate::Among(column, [0, 2, 3][constant]),
            5..7 => Predicate::Not(inner()),
            7 => Predicate::Unknown(inner()),
            8 => Predicate::And(inner(), inner()),
            9..12 => Predicate::And(Box::new(Predicate::Equals(column, constant)), inner()),
            12..14 => Predicate::Or(inner(), inner()),
            14..17 => {
                let filter = *inner();
                Predicate::Exists(Inner::random(rng, [0, 1, 1, 2][constant + kind % 2], filter))
            }
            _ => {
                let filter = *inner();
                Predicate::In(Inner::random(rng, if kind == 17 { 2 } else { 1 }, filter))
            }
        }
    }

    /// Adds conditions on `now()` to some of its parts, at any depth.
    #[allow(dead_code, reason = "the serve role's tests do not use it")]
    pub fn add_times(&mut self, rng: &mut impl Rng) {
        match self {
            Predicate::In(Inner { filter: inner, .. })
            | Predicate::Exists(Inner { filter: inner, .. })
            | Predicate::Not(inner)
            | Predicate::Unknown(inner) => inner.add_times(rng),
            Predicate::And(a, b) | Predicate::Or(a, b) => {
                return [a, b].into_iter().for_each(|it| it.add_times(rng));
            }
            _ => {}
        }
        if rng.random_ratio(2, 5) {
            let timed = Box::new(Predicate::Timed(rng.random_range(0..TIMED.len())));
            let own = Box::new(std::mem::replace(self, Predicate::Among(0, 0)));
            *self =
                if rng.random_ratio(1, 5) { Predicate::Or(own, timed) } else { Predicate::And(own, timed) };
        }
    }

    /// `scope` is the name that the table being filtered goes by.
    pub fn sql(&self, scope: &str, params: &[i64]) -> String {
        let names = |columns: &[usize]| columns.iter().map(|c| COLUMNS[*c]).collect::<Vec<_>>().join(", ");
        let (of, alias) = (|part: &Predicate| part.sql(scope, params), format!("{scope}x"));
        let from = |Inner { table, filter, .. }: &Inner| {
            format!("FROM {} {alias} WHERE ({})", TABLES[*table], filter.sql(&alias, params))
        };
        match self {
            Predicate::Equals(column, constant) => format!("{} = {}", COLUMNS[*column], params[*constant]),
            Predicate::Above(column, constant) => format!("{} > {}", COLUMNS[*column], params[*constant]),
            Predicate::Timed(form) => TIMED[*form].0.to_owned(),
            Predicate::Among(_, 0) => "1 = 0".to_owned(),
            Predicate::Among(column, count) => {
                let list: Vec<_> = params[..*count].iter().map(i64::to_string).collect();
                format!("{} IN ({})", COLUMNS[*column], list.join(", "))
            }
            Predicate::In(inner) => {
                format!("({}) IN (SELECT {} {})", names(&inner.left), names(&inner.output), from(inner))
            }
            Predicate::Exists(inner) => {
                let link =
                    |(l, o): (&usize, &usize)| format!(" AND {} = {scope}.{}", COLUMNS[*o], COLUMNS[*l]);
                let links: String = inner.left.iter().zip(&inner.output).map(link).collect();
                format!("EXISTS (SELECT 1 {}{links})", from(inner))
            }
            Predicate::Not(inner) => format!("NOT ({})", of(inner)),
            Predicate::Unknown(inner) => format!("({}) IS NULL", of(inner)),
            Predicate::And(a, b) => format!("({}) AND ({})", of(a), of(b)),
            Predicate::Or(a, b) => format!("({}) OR ({})", of(a), of(b)),
        }
    }

    pub fn select<'a>(&self, table: usize, database: &'a Database, params: &[i64]) -> Vec<&'a Values> {
        let truths = self.truths(&database[table], database, params);
        database[table].iter().zip(truths).filter(|(_, truth)| *truth == TRUE).map(|(row, _)| row).collect()
    }

    fn truths(&self, rows: &[Values], database: &Database, params: &[i64]) -> Vec<Truth> {
        let of = |inner: &Predicate| inner.truths(rows, database, params).into_iter();
        let each = |test: &dyn Fn(&Values) -> Truth| rows.iter().map(test).collect();
        match self {
            Predicate::Equals(column, constant) => each(&|row| equal(row[*column], Some(params[*constant]))),
            Predicate::Above(column, constant) => {
                each(&|row| truth(row[*column].map(|v| v > params[*constant])))
            }
            Predicate::Among(column, count) => each(&|row| {
                params[..*count].iter().map(|p| equal(row[*column], Some(*p))).max().unwrap_or(FALSE)
            }),
            Predicate::Timed(form) => {
                each(&|row| truth(TIMED[*form].1(row[3].map(|c| c * params[4]), params[3])))
            }
            Predicate::In(inner) => inner.truths(rows, database, params),
            Predicate::Exists(inner) => {
                inner.truths(rows, database, params).into_iter().map(|any| truth(Some(any == TRUE))).collect()
            }
            Predicate::Not(inner) => of(inner).map(|truth| TRUE - truth).collect(),
            Predicate::Unknown(inner) => of(inner).map(|inner| truth(Some(inner == UNKNOWN))).collect(),
            Predicate::And(a, b) => of(a).zip(of(b)).map(|(a, b)| a.min(b)).collect(),
            Predicate::Or(a, b) => of(a).zip(of(b)).map(|(a, b)| a.max(b)).collect(),
        }
    }
}

/// The first rows of a result, in an order.
#[derive(Clone)]
pub struct Window {
    /// Each column with whether it descends, and whether its NULLs come first.
    order: Vec<(usize, bool, bool)>,
    pub limit: usize,
    /// For a later page, the values that the first column and the id must come after.
    after: Option<[i64; 2]>,
}

impl Window {
    /// It orders by the first `columns` of a table, whose values are below `domain`.
    pub fn random(rng: &mut impl Rng, columns: usize, domain: i64) -> Window {
        let order =
            (0..rng.random_range(1..3)).map(|_| (rng.random_range(0..columns), rng.random(), rng.random()));
        Window { order: order.collect(), limit: 1, after: None }.variant(rng, domain)
    }

    #[allow(dead_code, reason = "the serve role's tests do not use it")]
    pub fn first_by(column: usize) -> Window {
        Window { order: vec![(column, false, false)], limit: 1, after: None }
    }

    /// A first page of a few rows.
    #[allow(dead_code, reason = "the serve role's tests do not use it")]
    pub fn first_few(rng: &mut impl Rng, columns: usize) -> Window {
        Window { limit: rng.random_range(1..3), after: None, ..Window::random(rng, columns, 1) }
    }

    /// Another limit and page of the same order.
    pub fn variant(&self, rng: &mut impl Rng, domain: i64) -> Window {
        let after = rng.random_ratio(1, 4).then(|| [1, 2].map(|scale| rng.random_range(0..scale * domain)));
        Window { order: self.order.clone(), limit: [1, 2, 3, 5, 12][rng.random_range(0..5)], after }
    }

    pub fn order_by(&self) -> String {
        let item = |&(column, descends, nulls_first): &(usize, bool, bool)| {
            let (direction, nulls) =
                (if descends { "DESC" } else { "ASC" }, if nulls_first { "FIRST" } else { "LAST" });
            format!("{} {direction} NULLS {nulls}", COLUMNS[column])
        };
        Vec::from_iter(self.order.iter().map(item)).join(", ")
    }

    /// Narrows a filter to the rows of this page and the later ones.
    pub fn filter(&self, filter: &str) -> String {
        let (column, sign) = (COLUMNS[self.order[0].0], if self.order[0].1 { "<" } else { ">" });
        self.after.map_or(filter.into(), |[value, id]| {
            format!("({filter}) AND ({column}, id) {sign} ({value}, {id})")
        })
    }

    pub fn select<'a>(&self, mut rows: Vec<&'a Values>) -> Vec<&'a Values> {
        let signed = |value: i64, descends: bool| if descends { -value } else { value };
        if let (Some(after), (column, descends, _)) = (self.after, self.order[0]) {
            let place = |values: [i64; 2]| values.map(|value| signed(value, descends));
            rows.retain(|row| {
                row[column].is_some_and(|value| place([value, row[0].unwrap()]) > place(after))
            });
        }
        rows.sort_by_key(|row| {
            let place = |&(column, descends, nulls_first): &(usize, bool, bool)| match row[column] {
                Some(value) => signed(value, descends),
                None if nulls_first => i64::MIN,
                None => i64::MAX,
            };
            (Vec::from_iter(self.order.iter().map(place)), row[0])
        });
        rows.truncate(self.limit);
        rows
    }
}

/// In this order AND is the minimum and OR the maximum.
type Truth = u8;
const FALSE: Truth = 0;
const UNKNOWN: Truth = 1;
const TRUE: Truth = 2;

fn truth(known: Option<bool>) -> Truth {
    known.map_or(UNKNOWN, |known| if known { TRUE } else { FALSE })
}

fn equal(a: Option<i64>, b: Option<i64>) -> Truth {
    truth(a.zip(b).map(|(a, b)| a == b))
}
