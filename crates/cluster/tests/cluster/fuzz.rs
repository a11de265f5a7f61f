//! Mutates real messages and feeds them to every decoder. `make fuzz` makes it a campaign.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sv_cluster::wire::*;
use sv_cluster::{ClusterNode, Roster};
use sv_fixtures::fuzz::{mutate, mutate_value};
use sv_model::Position;
use sv_ports::*;

use crate::model::*;

fn seeds(random: &mut StdRng, announcement: &Announcement, secret: &Secret) -> Vec<Bytes> {
    let mut history = History::default();
    (0..5).for_each(|_| drop(history.commit(random)));
    let mut read = read_of(groups(0..9), Want::Changes { after: Position(0), through: history.head() });
    read.limit_bytes = 60;
    let page = history.read(&read);
    read.after = page.more.clone();
    let keys = read.groups.iter().map(|group| group.key.clone()).collect();
    let fill =
        FillRequest { history: read.history, arrangement: arrangement(), keys, priority: read.priority };
    let copy = NodeRequest::Copy { priority: Priority::Move, request: Bytes::from_static(b"opaque") };
    let requests =
        [NodeRequest::Read(read), NodeRequest::Fill(fill), NodeRequest::Arrange(vec![arrangement()]), copy];
    let rows = FillPart::Rows(page.items.iter().filter_map(|item| item.new.clone()).collect());
    let replies = [
        NodeReply::Page(page),
        NodeReply::Fill(rows),
        NodeReply::StoreFailed(StoreError::Invalid("no".into())),
    ];
    let framed = requests.iter().map(frame).chain(replies.iter().map(frame)).chain([frame(announcement)]);
    framed.map(Result::unwrap).chain([secret.seal(announcement)]).collect()
}

#[tokio::test]
async fn no_input_makes_a_decoder_panic_or_passes_for_an_announcement() {
    let inputs = std::env::var("FUZZ_INPUTS").map_or(200_000, |count| count.parse().unwrap());
    let (random, secret) = (&mut StdRng::seed_from_u64(inputs), Secret::new("secret"));
    let roster = Arc::new(Roster::new(Duration::ZERO));
    let announcement = ClusterNode::new(NodeId(1), "host:1".into(), None, None, roster).announcement();
    let (seeds, mut decoded) = (seeds(random, &announcement, &secret), 0);
    for _ in 0..inputs {
        let seed = random.random_range(0..seeds.len());
        let mut input = seeds[seed].to_vec();
        // The last seed is signed, and the others are frames.
        if seed + 1 < seeds.len() && random.random_ratio(1, 3) {
            input = [&input[..4], &mutate_value(random, &input[4..])].concat();
        } else {
            (0..random.random_range(1..4)).for_each(|_| mutate(random, &mut input));
        }
        assert!(
            secret.open(&input).is_ok_and(|opened| opened == announcement) || secret.open(&input).is_err()
        );
        // Usually put the length right, or little would get past it.
        let length = input.len().saturating_sub(4) as u32;
        if let Some(prefix) = input.first_chunk_mut().filter(|_| random.random_bool(0.9)) {
            *prefix = length.to_be_bytes();
        }
        let frames = || {
            let mut frames = Frames::default();
            frames.push(&input);
            frames
        };
        let results = [
            frames().take::<NodeRequest>().is_ok_and(|request| request.is_some()),
            frames().take::<NodeReply>().is_ok_and(|reply| reply.is_some()),
            frames().take::<Announcement>().is_ok_and(|announcement| announcement.is_some()),
        ];
        decoded += u64::from(results.contains(&true));
    }
    println!("{decoded} of {inputs} inputs decoded");
    assert!(decoded > inputs / 20 && decoded < inputs * 19 / 20, "the mutations are too harsh or too mild");
}

#[test]
fn a_frame_over_the_limit_is_refused_from_its_length_alone() {
    let mut frames = Frames::default();
    frames.push(&(MAX_FRAME_BYTES as u32 + 1).to_be_bytes());
    assert_eq!(frames.take::<u8>(), Err(WireError::TooLarge(MAX_FRAME_BYTES + 1)));
}
