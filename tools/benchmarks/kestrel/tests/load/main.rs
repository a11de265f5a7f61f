//! The load is what it says, and its checks can fail.

mod checks;
mod maintenance;
mod people;
mod screens;
mod shape;
mod waits;
mod windows;

use kestrel::model::profile::{Mix, Profile, SECOND, Size};
use kestrel::model::state::{Commit, Index, State};
use kestrel::model::traffic::Traffic;
use kestrel::run::Load;

const START: i64 = 1_800_000_000 * SECOND;

fn smoke(seed: u64) -> Load {
    Load::new(Profile::of(Size::Smoke), seed)
}

fn rough(seed: u64) -> Load {
    Load::new(
        Profile {
            mix: Mix {
                dependencies: true,
                batches: true,
                filters: true,
                windows: true,
                maintenance: true,
                channels: true,
                screens: false,
            },
            ..Profile::of(Size::Smoke)
        },
        seed,
    )
}

/// Commits some seconds of the load, and shows `watch` the state after each commit.
fn play(load: &Load, seconds: i64, mut watch: impl FnMut(&Commit, &State)) -> Vec<Commit> {
    let index = Index::new(&load.world);
    let mut state = State::new(&load.world, &index);
    let traffic = Traffic::new(&load.profile, &load.world, &load.subscribers, START);
    let writes = traffic.take_while(|(due, _)| *due < START + seconds * SECOND);
    let commit = |(number, (at, write)): (u64, (i64, kestrel::model::traffic::Write))| {
        let commit = Commit { position: number * 10, at, changes: write.changes(at, &state) };
        commit.changes.iter().for_each(|change| state.apply(*change));
        watch(&commit, &state);
        commit
    };
    (1..).zip(writes).map(commit).collect()
}
