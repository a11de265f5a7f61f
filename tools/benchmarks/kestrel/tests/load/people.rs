//! The `screens` mix's oracle accepts streams that are made by comparing whole answers, and no damaged ones.

use std::collections::{BTreeMap, BTreeSet};

use kestrel::model::oracle::{Claim, Flaw, Owed};
use kestrel::model::profile::{Mix, Profile, Size};
use kestrel::model::random::Random;
use kestrel::model::state::State;
use kestrel::model::subscribers::{Kind, Subscription};
use kestrel::model::task::{Digest, Task, change_between, status_and_priority};
use kestrel::people::oracle::{Account, judge};
use kestrel::people::query::{Form, PLACES, Query};
use kestrel::people::totals::{Spell, term};
use kestrel::run::Load;

fn answer(query: Query, shape: &[Task]) -> BTreeMap<u32, Task> {
    let mut tasks = Vec::from_iter(shape.iter().copied().filter(|task| query.admits(task)));
    if let Some(order) = query.form.order() {
        tasks.sort_by_key(|task| order.rank(task));
    }
    tasks.into_iter().take(query.form.limit()).map(|task| (task.id, task)).collect()
}

fn spell(query: Query, shape: &[Task], position: u64) -> Spell {
    let numbers = match query.form {
        Form::Counts => {
            let tasks = shape.iter().filter(|task| query.admits(task));
            tasks.map(|task| status_and_priority(task.updated_at).0.into()).collect()
        }
        Form::Related(_) => {
            Vec::from_iter(BTreeSet::from_iter(answer(query, shape).values().map(|it| it.project)))
        }
        _ => Vec::new(),
    };
    Spell { ends: [position; 2], sum: numbers.into_iter().map(term).fold(0, u64::wrapping_add) }
}

#[test]
fn right_streams_pass_and_damaged_ones_do_not() {
    let mix = Mix { filters: true, windows: true, screens: true, ..Mix::default() };
    let load = Load::new(
        Profile { commits_per_second: 100, concerned: 0.5, ..Profile::of(Size::Smoke).with(mix) },
        5,
    );
    assert_eq!((load.subscribers.subscriptions.len(), load.subscribers.clients.len()), (1_200, 1_500));
    // The first viewer is in the giant team, so every second has a write for them, and a storm moves rows.
    let (home, mut random) = (Subscription::Visible(load.world.users.viewers.start), Random::new(5, 0));
    let mut queries = Query::pinned(home);
    queries
        .extend(PLACES.repeat(8).into_iter().map(|kind| Query::draw(home, kind, &load.world, &mut random)));

    let (mut accounts, mut shape) = (Vec::<Account>::new(), Vec::new());
    let commits = crate::play(&load, 12, |commit, state: &State| {
        let before = std::mem::replace(&mut shape, state.evaluate(home));
        for Account { claim, spells, .. } in accounts.iter_mut().filter(|_| before != shape) {
            let next = spell(claim.subscription, &shape, commit.position);
            if spells.last().is_some_and(|last| last.sum != next.sum) {
                spells.push(next);
                claim.to = commit.position;
            }
            let [old, new] = [&before, &shape].map(|shape| answer(claim.subscription, shape));
            for id in BTreeSet::from_iter(old.keys().chain(new.keys())) {
                let change = change_between(old.get(id).map(Task::cells), new.get(id).map(Task::cells));
                if let Some((operation, cells)) = change {
                    claim.changes.add(cells.change_hash(operation, commit.position));
                    claim.to = commit.position;
                }
            }
        }
        if let Some(&query) = queries.get(accounts.len()).filter(|_| commit.position % 70 == 0) {
            let rows = Digest::of_rows(answer(query, &shape).values().map(Task::cells));
            let claim = Claim { complete: true, ..Claim::state(query, commit.position, rows) };
            accounts.push(Account {
                claim,
                spells: vec![spell(query, &shape, commit.position)],
                owed: Some(0),
            });
        }
    });
    let owed = [Owed {
        subscription: home,
        after: 0,
        until: i64::MAX,
        client: 0,
        kind: Kind::Screen,
        node: 0,
        lost_node: None,
    }];
    let verdict = judge(&load.world, &commits, &accounts, &owed);
    assert_eq!((verdict.flaws, verdict.never_delivered), (Vec::new(), Vec::new()));

    // Each total is shown for one transaction too long.
    let mut stale = Vec::from_iter(accounts.iter().filter(|it| it.spells.len() > 1).cloned());
    stale.iter_mut().for_each(|it| it.spells[0].ends[1] = it.spells[1].ends[0]);
    assert!(stale.len() > 2, "{}", stale.len());
    assert_eq!(judge(&load.world, &commits, &stale, &owed).flaws.len(), stale.len());

    accounts.retain(|account| account.claim.changes.count > 0);
    assert!(accounts.len() > 10, "{}", accounts.len());
    let damage = |flaw, damage: fn(&mut Claim<Query>)| {
        let mut damaged = accounts.clone();
        for Account { claim, spells, .. } in &mut damaged {
            damage(claim);
            spells.retain(|spell| spell.ends[1] <= claim.to);
        }
        let verdict = judge(&load.world, &commits, &damaged, &owed);
        assert_eq!(Vec::from_iter(verdict.flaws.iter().map(|it| it.0)), vec![flaw; accounts.len()]);
        verdict.never_delivered.len()
    };
    damage(Flaw::WrongState, |claim| claim.rows.add(1));
    damage(Flaw::Duplicate, |claim| claim.changes.add(1));
    damage(Flaw::Gap, |claim| claim.changes = Digest::default());
    assert!(
        damage(Flaw::MissingDelivery, |claim| (claim.to, claim.changes) = (claim.from, Digest::default()))
            > 10
    );
}
