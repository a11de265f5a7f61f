//! The sums of large sets of groups, which the aggregates of all who reach those groups share.
//!
//! For each aggregate and filter, the groups that have been counted are divided into *parts*. A part is split when a user reaches
//! only some of it, so the parts come to be the teams, whatever the permission says. Each has a tally, which its next reader takes
//! to their own position by the changes in between. So a change costs a tally nothing until somebody asks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sv_engine::{Map, Tuning};
use sv_lens::{GivesUp, Lens, Reach, Source, Tally};
use sv_limits::{Account, Charge, Charged, Class};
use sv_model::{Group, Key, SourceHistory};
use sv_query::{Digest, Filter, Fold, Plan};
use tokio::time::{Instant, timeout};

use super::Stop;

/// A reader waits this long for another who is making a part's tally, and then reads the rows too.
const PATIENCE: Duration = Duration::from_secs(1);
/// Fewer rows than this many times [`Tuning::tallied_rows`] are read each time, which takes about as long as their changes would.
const LEAST_ROWS_FACTOR: usize = 4;

type Name = ([Digest; 2], Vec<Box<[Key]>>, Option<Arc<Filter>>);

pub(crate) struct Tallies {
    account: Account,
    least_rows: usize,
    lifetime: Duration,
    /// With the time of the last sweep.
    all: Mutex<(Map<Name, Parts>, Instant)>,
}

struct Parts {
    history: SourceHistory,
    /// The lens's and its scope's.
    plans: [Arc<Plan>; 2],
    by_group: Map<Group, Arc<Part>>,
}

struct Part {
    /// Ascending. There is at least one.
    groups: Vec<Group>,
    tally: tokio::sync::Mutex<Option<Charged<Tally>>>,
    used_at: Mutex<Instant>,
    _charge: Charge,
}

impl Tallies {
    pub fn new(account: &Account, tuning: &Tuning) -> Tallies {
        Tallies {
            account: account.child(tuning.all_tally_bytes.get()),
            least_rows: LEAST_ROWS_FACTOR * tuning.tallied_rows.get(),
            lifetime: tuning.unused_tally.get(),
            all: Mutex::new((Map::default(), Instant::now())),
        }
    }

    /// [`Source::fold`].
    pub async fn fold(
        &self,
        source: &impl Source<Error = Stop>,
        history: SourceHistory,
        lens: &Lens,
        reach: &Reach,
    ) -> Result<Fold, Stop> {
        let name =
            ([lens.plan().digest, lens.scope().digest], lens.tallied_constants(), reach.permission.clone());
        let (mut parts, others) = self.divide(&name, (lens, history), &reach.groups, false);
        let others = reach.of(others);
        let mut sum = match lens.tally(source, &others, self.least_rows).await? {
            Some(few) if few.rows <= self.least_rows => few.fold,
            Some(many) => {
                let new = self.divide(&name, (lens, history), &others.groups, true).0;
                let whole = new.first().filter(|part| part.groups == others.groups);
                if let Some(mut kept) = whole.and_then(|part| part.tally.try_lock().ok()) {
                    *kept = Charged::new(&self.account, Class::Cache, many.clone()).ok();
                }
                many.fold
            }
            None => {
                let (new, refused) = self.divide(&name, (lens, history), &others.groups, true);
                parts.extend(new);
                read(source, lens, &reach.of(refused)).await?.fold
            }
        };
        for part in parts {
            let tally = self.tally_of(source, lens, &part, &reach.of(part.groups.clone())).await?;
            if tally.rows <= self.least_rows {
                self.dissolve(&name, &part);
            }
            sum.merge(lens.aggregate(), &tally.fold, 1);
            if sum.bytes() >= source.page_bytes() {
                return Err(GivesUp::TooManyRows.into());
            }
        }
        Ok(sum)
    }

    async fn tally_of(
        &self,
        source: &impl Source<Error = Stop>,
        lens: &Lens,
        part: &Part,
        reach: &Reach,
    ) -> Result<Tally, Stop> {
        let Ok(mut kept) = timeout(PATIENCE, part.tally.lock()).await else {
            return read(source, lens, reach).await;
        };
        let carried = match &*kept {
            // The history since then may be gone. If anything else is wrong, reading the rows will show it too.
            Some(former) => lens.carry(source, reach, former).await.or_else(|stop| match stop {
                Stop::GivesUp(_) => Ok(None),
                refused => Err(refused),
            })?,
            None => None,
        };
        metrics::counter!("sharedview_tallies_total", "from" => if carried.is_some() { "changes" } else { "rows" }).increment(1);
        let tally = match carried {
            Some(tally) => tally,
            None => read(source, lens, reach).await?,
        };
        if kept.as_ref().is_none_or(|former| former.at < tally.at) {
            *kept = Charged::new(&self.account, Class::Cache, tally.clone()).ok();
        }
        Ok(tally)
    }

    /// The parts that lie among some ascending groups, and the groups that are in none. Those become a part too if `adds`.
    fn divide(
        &self,
        name: &Name,
        (lens, history): (&Lens, SourceHistory),
        groups: &[Group],
        adds: bool,
    ) -> (Vec<Arc<Part>>, Vec<Group>) {
        let (all, swept_at) = &mut *self.all.lock();
        if swept_at.elapsed() > self.lifetime / 8 {
            let lifetime = if self.account.to_evict(self.account.used()) > 0 {
                self.lifetime / 8
            } else {
                self.lifetime
            };
            all.retain(|_, Parts { by_group, .. }| {
                by_group.retain(|_, part| part.used_at.lock().elapsed() < lifetime);
                !by_group.is_empty()
            });
            *swept_at = Instant::now();
        }
        let plans = [lens.plan(), lens.scope()];
        let is_ours = |parts: &Parts| {
            parts.history == history
                && parts.plans.iter().zip(plans).all(|(theirs, ours)| theirs.is_same_as(ours))
        };
        if !all.get(name).is_some_and(is_ours) {
            if !adds || self.account.to_evict(self.account.used()) > 0 {
                return (Vec::new(), groups.to_vec());
            }
            all.insert(
                name.clone(),
                Parts { history, plans: plans.map(Arc::clone), by_group: Map::default() },
            );
        }
        let by_group = &mut all.get_mut(name).expect("it was just found or added").by_group;
        let (mut reached, mut others) = (BTreeMap::<Group, (Arc<Part>, Vec<Group>)>::new(), Vec::new());
        for group in groups {
            match by_group.get(group) {
                Some(part) => reached
                    .entry(part.groups[0].clone())
                    .or_insert_with(|| (part.clone(), Vec::new()))
                    .1
                    .push(group.clone()),
                None => others.push(group.clone()),
            }
        }
        let constants = name.1.iter().flatten().map(|key| size_of::<Key>() + key.encoded().len());
        let (mut parts, name_bytes) =
            (Vec::new(), constants.chain(name.2.as_deref().map(Filter::bytes)).sum());
        let mut add = |groups: Vec<Group>| self.add(by_group, groups, name_bytes);
        let (mut wanted, mut refused) = (Vec::new(), Vec::new());
        for (part, inside) in reached.into_values() {
            if inside.len() == part.groups.len() {
                *part.used_at.lock() = Instant::now();
                parts.push(part);
            } else {
                _ = add(part.groups.iter().filter(|it| inside.binary_search(it).is_err()).cloned().collect());
                wanted.push(inside);
            }
        }
        wanted.extend((adds && !others.is_empty()).then(|| std::mem::take(&mut others)));
        wanted.into_iter().for_each(|groups| {
            add(groups).map_or_else(|groups| refused.extend(groups), |part| parts.push(part))
        });
        others.extend(refused);
        others.sort_unstable();
        (parts, others)
    }

    /// Makes a part of the groups, or else leaves them in none and returns them.
    fn add(
        &self,
        by_group: &mut Map<Group, Arc<Part>>,
        groups: Vec<Group>,
        name_bytes: usize,
    ) -> Result<Arc<Part>, Vec<Group>> {
        let bytes =
            groups.iter().map(|it| 3 * size_of::<Group>() + 2 * it.key.encoded().len()).sum::<usize>();
        let Ok(charge) =
            self.account.reserve(Class::Cache, size_of::<(Part, Name, Parts)>() + name_bytes + bytes)
        else {
            groups.iter().for_each(|group| _ = by_group.remove(group));
            return Err(groups);
        };
        let part =
            Arc::new(Part { groups, tally: None.into(), used_at: Instant::now().into(), _charge: charge });
        by_group.extend(part.groups.iter().map(|group| (group.clone(), part.clone())));
        Ok(part)
    }

    /// Leaves a part's groups to be read with the others that are in none.
    fn dissolve(&self, name: &Name, part: &Arc<Part>) {
        let all = &mut self.all.lock().0;
        let Some(Parts { by_group, .. }) = all.get_mut(name) else { return };
        if by_group.get(&part.groups[0]).is_some_and(|it| Arc::ptr_eq(it, part)) {
            part.groups.iter().for_each(|group| _ = by_group.remove(group));
        }
    }
}

async fn read(source: &impl Source<Error = Stop>, lens: &Lens, reach: &Reach) -> Result<Tally, Stop> {
    Ok(lens.tally(source, reach, usize::MAX).await?.ok_or(GivesUp::TooManyRows)?)
}
