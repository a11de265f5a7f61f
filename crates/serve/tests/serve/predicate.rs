//! Random predicates, and the slow, obvious way to evaluate them. It shares nothing with the engine.

use rand::Rng;

use crate::world::Values;

pub const TABLES: [&str; 3] = ["t0", "t1", "t2"];
pub const COLUMNS: [&str; 4] = ["id", "a", "b", "c"];
pub const DOMAIN: i64 = 5;

pub type Database = [Vec<Values>; 3];

/// A constant is an index into the subscription's parameters, so that many subscriptions share a plan.
pub enum Predicate {
    Equals(usize, usize),
    Above(usize, usize),
    In { left: Vec<usize>, table: usize, output: Vec<usize>, filter: Box<Predicate> },
    Not(Box<Predicate>),
    Unknown(Box<Predicate>),
    And(Box<Predicate>, Box<Predicate>),
    Or(Box<Predicate>, Box<Predicate>),
}

impl Predicate {
    pub fn random(rng: &mut impl Rng, depth: u32) -> Predicate {
        let (column, constant) = (rng.random_range(1..4), rng.random_range(0..3));
        let kind = rng.random_range(0..if depth == 0 { 4 } else { 20 });
        let mut inner = || Box::new(Predicate::random(rng, depth - 1));
        match kind {
            0..3 => Predicate::Equals(column, constant),
            3 => Predicate::Above(column, constant),
            4..6 => Predicate::Not(inner()),
            6 => Predicate::Unknown(inner()),
            7 => Predicate::And(inner(), inner()),
            8..11 => Predicate::And(Box::new(Predicate::Equals(column, constant)), inner()),
            11..13 => Predicate::Or(inner(), inner()),
            _ => {
                let (filter, width) = (inner(), if kind == 13 { 2 } else { 1 });
                let mut columns = || (0..width).map(|_| rng.random_range(1..4)).collect();
                Predicate::In { left: columns(), output: columns(), table: rng.random_range(0..3), filter }
            }
        }
    }

    pub fn sql(&self, params: &[i64]) -> String {
        let names = |columns: &[usize]| columns.iter().map(|c| COLUMNS[*c]).collect::<Vec<_>>().join(", ");
        match self {
            Predicate::Equals(column, constant) => format!("{} = {}", COLUMNS[*column], params[*constant]),
            Predicate::Above(column, constant) => format!("{} > {}", COLUMNS[*column], params[*constant]),
            Predicate::In { left, table, output, filter } => {
                let (left, output) = (names(left), names(output));
                format!("({left}) IN (SELECT {output} FROM {} WHERE {})", TABLES[*table], filter.sql(params))
            }
            Predicate::Not(inner) => format!("NOT ({})", inner.sql(params)),
            Predicate::Unknown(inner) => format!("({}) IS NULL", inner.sql(params)),
            Predicate::And(a, b) => format!("({}) AND ({})", a.sql(params), b.sql(params)),
            Predicate::Or(a, b) => format!("({}) OR ({})", a.sql(params), b.sql(params)),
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
            Predicate::In { left, table, output, filter } => {
                let result = filter.select(*table, database, params);
                let equals =
                    |a: &Values, b: &Values| left.iter().zip(output).map(|(l, o)| equal(a[*l], b[*o])).min();
                each(&|row| result.iter().filter_map(|other| equals(row, other)).max().unwrap_or(FALSE))
            }
            Predicate::Not(inner) => of(inner).map(|truth| TRUE - truth).collect(),
            Predicate::Unknown(inner) => of(inner).map(|inner| truth(Some(inner == UNKNOWN))).collect(),
            Predicate::And(a, b) => of(a).zip(of(b)).map(|(a, b)| a.min(b)).collect(),
            Predicate::Or(a, b) => of(a).zip(of(b)).map(|(a, b)| a.max(b)).collect(),
        }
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
