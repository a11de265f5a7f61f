//! How a query's values become its constants, recorded while it is planned so that other values need no planning.
//!
//! Queries that differ only in their values usually get the same plan, but not always: an empty list, a range of another
//! width or a constant that folds to NULL each give another. So binding and planning tell a [`Recorder`] all that they do
//! with a value. They either *derive* a constant from it, or *decide* something by it. A [`Recipe`] repeats those steps
//! with other values, and gives up as soon as a decision goes the other way. If none does, planning would have taken the
//! same course, so the plan is the same and the derived constants are its [`Params`].
//!
//! That holds as long as no value is read without the recorder. The keys of a [`List`] are therefore private, and the
//! ordinary way to read a constant while binding records the strictest decision, that it is this very text. So code that
//! knows nothing of recipes makes them narrower, and never wrong.
//!
//! A recipe never reports an error. It gives up, and planning then finds the error.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};

use smallvec::SmallVec;
use sv_expr::{Evaluator, Expr, ListPart, Op, Place};
use sv_model::{Key, Row};

use crate::paths::client_keys::MAX_UNIQUE_KEYS;
use crate::query::Names;
use crate::value::{Allowance, Ty, Value};
use crate::{Params, Shape, parse};

/// A recipe gives up after this much work, a fraction of a millisecond. Each byte of a parameter costs a step at each use,
/// so it accepts no values that the parser would find too long.
pub(crate) const MAX_STEPS: usize = parse::MAX_BYTES;
/// No larger recipe is made.
const MAX_BYTES: usize = 256 << 10;
/// About what a step takes, without the constants that it has copied.
const STEP_BYTES: usize = 160;

/// A function that is kept in a recipe. It must depend on nothing but its arguments.
pub(crate) trait Kept: Send + Sync + 'static {}
impl<T: Send + Sync + 'static> Kept for T {}

/// It adds to the values, or returns `None` to give up.
type Step = Box<dyn Fn(&mut Values<'_>) -> Option<()> + Send + Sync>;

/// Gives the constants of one plan, for every shape with the same [text](Shape::take_values) whose values lead to that plan.
pub struct Recipe {
    steps: Box<[Step]>,
    /// How many texts and lists the steps make.
    counts: [usize; 2],
    longest_text: usize,
    names: Vec<Names>,
    bytes: usize,
}

impl Recipe {
    /// It is `None` if these values may lead to another plan or to an error, or are large.
    pub fn params(&self, shape: &Shape) -> Option<Params> {
        let mut values = Values {
            shape,
            texts: Vec::with_capacity(self.counts[0]),
            lists: Vec::with_capacity(self.counts[1]),
            params: Vec::with_capacity(self.names.len()),
            longest_text: self.longest_text,
            allowance: Allowance::new(MAX_STEPS),
        };
        self.steps.iter().try_for_each(|step| step(&mut values))?;
        let mut params = values.params.into_iter();
        let own = params.next().filter(|_| values.allowance.left() > 0)?;
        Some(own.with_relations(params.collect()))
    }

    /// What [`Query::hash`](crate::Query::hash) would be.
    pub fn query_hash(&self, shape: &Shape) -> u64 {
        let related = shape.relations.iter().zip(&self.names[1..]);
        self.names[0].hash(shape, related.map(|(it, names)| names.hash(&it.shape, [].into_iter())))
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

/// What the steps have made so far. A [`Place`] is an index into `texts` or `lists`.
struct Values<'a> {
    shape: &'a Shape,
    texts: Vec<Cow<'a, str>>,
    lists: Vec<Vec<Key>>,
    /// Those of the query's own rows, and then of each relation.
    params: Vec<Params>,
    longest_text: usize,
    allowance: Allowance,
}

impl<'a> Values<'a> {
    /// The shape whose constants come next.
    fn current(&self) -> &'a Shape {
        self.params.len().checked_sub(1).map_or(self.shape, |index| &self.shape.relations[index].shape)
    }

    fn add_text(&mut self, text: Cow<'a, str>) -> Option<()> {
        self.allowance.spend(text.len()).ok()?;
        (text.len() <= self.longest_text).then(|| self.texts.push(text))
    }

    fn add_list(&mut self, keys: Vec<Key>) -> Option<()> {
        is_ordinary(&keys).then(|| self.lists.push(keys))
    }

    fn keys<'v>(&'v self, list: &'v List) -> &'v [Key] {
        list.place.map_or(&list.keys, |place| &self.lists[place as usize])
    }

    fn all_keys<'v>(&'v self, lists: &'v [List]) -> SmallVec<[&'v [Key]; 8]> {
        lists.iter().map(|list| self.keys(list)).collect()
    }

    fn evaluator<'v>(&'v self, row: &'v Row) -> Evaluator<'v> {
        Evaluator { row, subscription: None, memo: None, allowance: &self.allowance }
    }
}

/// Only such lists are derived from values, so planning may take this for granted without a decision.
fn is_ordinary(keys: &[Key]) -> bool {
    keys.len() <= MAX_UNIQUE_KEYS && !keys.iter().any(Key::has_null)
}

/// Some keys, which may have been derived from the query's values.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct List {
    keys: Vec<Key>,
    place: Option<Place>,
}

impl List {
    /// Keys that are the same whatever the values are.
    pub fn fixed(keys: Vec<Key>) -> List {
        List { keys, place: None }
    }

    pub fn without_nulls(&self) -> List {
        List { keys: self.keys.iter().filter(|key| !key.has_null()).cloned().collect(), place: self.place }
    }
}

impl From<ListPart> for List {
    fn from(ListPart { keys, place }: ListPart) -> List {
        List { keys, place }
    }
}

/// The default one records nothing. No constant then has a [`Place`], so each method only does what it is asked.
#[derive(Default)]
pub(crate) struct Recorder {
    is_on: Cell<bool>,
    steps: RefCell<Vec<Step>>,
    texts: Cell<Place>,
    lists: Cell<Place>,
    longest_text: Cell<usize>,
    bytes: Cell<usize>,
}

impl Recorder {
    pub fn start() -> Recorder {
        Recorder { is_on: true.into(), longest_text: usize::MAX.into(), ..Recorder::default() }
    }

    /// There will be no recipe.
    pub fn give_up(&self) {
        self.is_on.set(false);
    }

    pub fn finish(&self, names: Vec<Names>) -> Option<Recipe> {
        self.is_on.get().then(|| Recipe {
            steps: self.steps.take().into(),
            counts: [&self.texts, &self.lists].map(|count| count.get() as usize),
            longest_text: self.longest_text.get(),
            bytes: self.bytes.get() + names.iter().map(Names::bytes).sum::<usize>(),
            names,
        })
    }

    /// The recipe will accept no values from which a longer text is derived.
    pub fn limit_texts(&self, bytes: usize) {
        self.longest_text.update(|longest| longest.min(bytes));
    }

    /// Counts memory that a step keeps.
    pub fn keep(&self, bytes: usize) {
        self.bytes.update(|sum| sum + bytes);
        if self.bytes.get() > MAX_BYTES {
            self.give_up();
        }
    }

    fn record(&self, step: impl Fn(&mut Values<'_>) -> Option<()> + Kept) {
        if self.is_on.get() {
            self.keep(STEP_BYTES);
            self.steps.borrow_mut().push(Box::new(step));
        }
    }

    fn next_text(&self) -> Option<Place> {
        self.is_on.get().then(|| self.texts.replace(self.texts.get() + 1))
    }

    fn next_list(&self, keys: Vec<Key>) -> List {
        if !is_ordinary(&keys) {
            self.give_up();
        }
        List { keys, place: self.is_on.get().then(|| self.lists.replace(self.lists.get() + 1)) }
    }

    /// Copies of the lists for a step to keep, without the keys that other values will replace.
    fn operands<'l>(&self, lists: impl IntoIterator<Item = &'l List>) -> Vec<List> {
        let copy = |list: &List| {
            let keys = if list.place.is_none() && self.is_on.get() { list.keys.clone() } else { Vec::new() };
            self.keep(size_of::<List>() + bytes_of(&keys));
            List { keys, place: list.place }
        };
        lists.into_iter().map(copy).collect()
    }
}

fn bytes_of(keys: &[Key]) -> usize {
    keys.iter().map(|key| size_of::<Key>() + key.encoded().len()).sum()
}

/// The text and the place of a constant that is derived from a value.
fn derived(expr: &Expr) -> Option<(&str, usize)> {
    let Op::Literal(_, Some(text)) = &expr.op else { return None };
    Some((text, expr.place? as usize))
}

/// What binding does with the texts of constants.
impl Recorder {
    /// The place of a parameter's value, in the shape's own filter or in its client's.
    pub fn parameter(&self, number: u32, is_clients: bool) -> Option<Place> {
        self.record(move |values| {
            let shape = values.current();
            let params = if is_clients { &shape.narrowing.as_ref()?.params } else { &shape.params };
            values.add_text(params.get(&number).filter(|text| !text.contains('\0'))?.into())
        });
        self.next_text()
    }

    /// Says that `make` has made the constant `to` of the constant `from`. It returns `None` for an error.
    pub fn convert(
        &self,
        from: &Expr,
        to: &mut Expr,
        make: impl Fn(&str, &Allowance) -> Option<Option<String>> + Kept,
    ) {
        if let Some((_, place)) = derived(from) {
            self.made(to, move |values| make(&values.texts[place], &values.allowance));
        }
    }

    /// Says that the constant `to` is the value of an operation on constants.
    pub fn fold(&self, operation: &Expr, to: &mut Expr) {
        let Op::Literal(ty, _) = &to.op else { unreachable!("the result is a constant") };
        if !self.is_on.get() || operation.arguments.iter().all(|it| it.place.is_none()) {
            return;
        }
        self.keep(expr_bytes(operation));
        let (operation, ty) = (operation.clone(), ty.clone());
        self.made(to, move |values| {
            let argument = |it: &Expr| match (&it.op, it.place) {
                (Op::Literal(ty, _), Some(place)) => {
                    Expr::new(Op::Literal(ty.clone(), Some(values.texts[place as usize].to_string())), [])
                }
                _ => it.clone(),
            };
            let (expr, row) =
                (Expr::new(operation.op.clone(), operation.arguments.iter().map(argument)), Row::default());
            let value = values.evaluator(&row).value(&expr).ok()?;
            Some(value.print(&ty).map(String::from))
        });
    }

    /// A boolean or a NULL stays in the plan, so it is a decision. Any other constant gets a place.
    fn made(&self, constant: &mut Expr, make: impl Fn(&Values<'_>) -> Option<Option<String>> + Kept) {
        let Op::Literal(ty, text) = &constant.op else { unreachable!("the result is a constant") };
        if *ty == Ty::Bool || text.is_none() {
            let text = text.clone();
            constant.place = None;
            self.record(move |values| (make(values)? == text).then_some(()));
        } else {
            self.record(move |values| values.add_text(make(values)??.into()));
            constant.place = self.next_text();
        }
    }

    /// Says that a test of a constant's text had this outcome.
    pub fn note(&self, constant: &Expr, outcome: bool, test: impl Fn(&str, &Allowance) -> bool + Kept) {
        if let Some((_, place)) = derived(constant) {
            self.record(move |values| {
                (test(&values.texts[place], &values.allowance) == outcome).then_some(())
            });
        }
    }

    /// Says that the plan may depend on the constant in any way.
    pub fn pin(&self, constant: &Expr) {
        if let Some((text, _)) = derived(constant).filter(|_| self.is_on.get()) {
            self.keep(text.len());
            let text = text.to_owned();
            self.note(constant, true, move |other, _| other == text);
        }
    }

    /// Pins every constant in the expression. It is then just as if the values had been written in the filter.
    pub fn pin_all(&self, expr: &mut Expr) {
        self.pin(expr);
        expr.place = None;
        match &mut expr.op {
            Op::List(_, parts, _) if parts.iter().any(|part| part.place.is_some()) => {
                let list = self.join(std::mem::take(parts));
                self.keep(bytes_of(&list.keys));
                *parts =
                    vec![ListPart { keys: self.decide(&[&list], |lists| lists[0].to_vec()), place: None }];
            }
            Op::Subquery(subquery) => self.pin_all(&mut subquery.filter),
            _ => {}
        }
        expr.arguments.iter_mut().for_each(|argument| self.pin_all(argument));
    }

    /// Says that `make` has given these keys and this decision for the value of a constant.
    pub fn list_of(
        &self,
        constant: &Expr,
        (decision, keys): (bool, Vec<Key>),
        make: impl Fn(Value<'_>) -> (bool, Vec<Key>) + Kept,
    ) -> ListPart {
        let (Op::Literal(ty, _), Some((_, place))) = (&constant.op, derived(constant)) else {
            return ListPart { keys, place: None };
        };
        let ty = ty.clone();
        self.record(move |values| {
            let (text, row) = (values.texts[place].as_bytes(), Row::default());
            let (theirs, keys) = make(values.evaluator(&row).read(&ty, Some(text)).ok()?);
            (theirs == decision).then(|| values.add_list(keys))?
        });
        let List { keys, place } = self.next_list(keys);
        ListPart { keys, place }
    }
}

/// About how much memory an expression takes.
pub(crate) fn expr_bytes(expr: &Expr) -> usize {
    let text = if let Op::Literal(_, Some(text)) = &expr.op { text.len() } else { 0 };
    size_of::<Expr>() + text + expr.arguments.iter().map(expr_bytes).sum::<usize>()
}

/// What planning does with lists of keys.
impl Recorder {
    /// The list of one that stands for a constant.
    pub fn scalar(&self, text: &str, place: Option<Place>) -> List {
        let keys_of = |text: &str| vec![Key::new([Some(text.as_bytes())])];
        let Some(place) = place else { return List::fixed(keys_of(text)) };
        self.record(move |values| values.add_list(keys_of(&values.texts[place as usize])));
        self.next_list(keys_of(text))
    }

    /// All the keys of the parts, in order.
    pub fn join(&self, parts: Vec<ListPart>) -> List {
        match <[List; 1]>::try_from(Vec::from_iter(parts.into_iter().map(List::from))) {
            Ok([only]) => only,
            Err(parts) => self.concatenate(&Vec::from_iter(&parts)),
        }
    }

    pub fn concatenate(&self, lists: &[&List]) -> List {
        self.derive(lists, |lists| lists.concat())
    }

    pub fn derive(&self, from: &[&List], make: impl Fn(&[&[Key]]) -> Vec<Key> + Kept) -> List {
        self.try_derive(from, &Allowance::unlimited(), move |lists, _| Some(make(lists)))
            .expect("it cannot fail")
    }

    /// `make` may return `None` only if it has used up the allowance.
    pub fn try_derive(
        &self,
        from: &[&List],
        allowance: &Allowance,
        make: impl Fn(&[&[Key]], &Allowance) -> Option<Vec<Key>> + Kept,
    ) -> Option<List> {
        let keys = make(&keys_of(from), allowance)?;
        let Some(from) = self.varying(from) else { return Some(List::fixed(keys)) };
        self.record(move |values| {
            let keys = make(&values.all_keys(&from), &values.allowance)?;
            values.add_list(keys)
        });
        Some(self.next_list(keys))
    }

    /// Returns what `test` makes of the lists.
    pub fn decide<T: Clone + PartialEq + Kept>(
        &self,
        on: &[&List],
        test: impl Fn(&[&[Key]]) -> T + Kept,
    ) -> T {
        self.decide_and_derive(on, move |lists| (test(lists), Vec::new())).0
    }

    /// The decision must say how many lists are derived.
    pub fn decide_and_derive<T: Clone + PartialEq + Kept>(
        &self,
        from: &[&List],
        make: impl Fn(&[&[Key]]) -> (T, Vec<Vec<Key>>) + Kept,
    ) -> (T, Vec<List>) {
        let (decision, lists) = make(&keys_of(from));
        let Some(from) = self.varying(from) else {
            return (decision, lists.into_iter().map(List::fixed).collect());
        };
        let ours = decision.clone();
        self.record(move |values| {
            let (theirs, lists) = make(&values.all_keys(&from));
            (theirs == ours).then(|| lists.into_iter().try_for_each(|keys| values.add_list(keys)))?
        });
        (decision, lists.into_iter().map(|keys| self.next_list(keys)).collect())
    }

    /// The operands for a step, unless none is needed.
    fn varying(&self, lists: &[&List]) -> Option<Vec<List>> {
        let is_needed = self.is_on.get() && lists.iter().any(|list| list.place.is_some());
        is_needed.then(|| self.operands(lists.iter().copied()))
    }

    /// Says that the shape that is being planned has this many bytes of constants, and allows that.
    pub fn note_constant_bytes(&self, bytes: usize) {
        self.record(move |values| values.current().allows_constants(bytes).then_some(()));
    }

    /// Makes the constants of the query's own rows, or of its next relation. A window's limit is the last.
    pub fn params(&self, constants: Vec<List>, limit: Option<std::num::NonZeroU32>) -> Params {
        fn params(lists: impl Iterator<Item = Vec<Key>>, limit: Option<std::num::NonZeroU32>) -> Params {
            let limit = limit.map(|limit| vec![Key::new([Some(limit.to_string().as_bytes())])]);
            Params::new(lists.chain(limit).collect())
        }
        let lists = self.operands(&constants);
        self.record(move |values| {
            let (shape, lists) = (values.current(), lists.iter().map(|list| values.keys(list).to_vec()));
            let params = params(lists, shape.window.as_ref().map(|window| window.limit));
            shape.allows_constants(params.bytes()).then(|| values.params.push(params))
        });
        params(constants.into_iter().map(|list| list.keys), limit)
    }

    /// Returns what `test` makes of the constants of the query's own rows and of its relations so far.
    pub fn decide_by_params(&self, params: &[Params], test: impl Fn(&[Params]) -> bool + Kept) -> bool {
        let outcome = test(params);
        self.record(move |values| (test(&values.params) == outcome).then_some(()));
        outcome
    }

    pub fn replace_params(
        &self,
        params: &mut [Params],
        index: usize,
        make: impl Fn(&Params) -> Params + Kept,
    ) {
        params[index] = make(&params[index]);
        self.record(move |values| {
            values.params[index] = make(&values.params[index]);
            Some(())
        });
    }
}

fn keys_of<'l>(lists: &[&'l List]) -> SmallVec<[&'l [Key]; 8]> {
    lists.iter().map(|list| &list.keys[..]).collect()
}
