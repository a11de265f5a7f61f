//! How fast a node that has come back takes on streams, long polls and channels.

use super::*;

const MANY: i64 = 1000;

/// All are on the first node. The second has no standbys, so its subscriptions count the moves that have begun.
async fn clients_on_one_node(users: i64) -> (Rig, Vec<Client>) {
    let rig = Rig::with_spares(false).await;
    rig.world.commit((USERS..users).map(|user| put(MEMBERS, user, 1, user)));
    rig.set([Wire::Open, Wire::Cut]);
    pass_time(&rig.world, 1).await;
    let clients = rig.clients(users, &PROTOCOLS).await;
    rig.set([Wire::Open; 2]);
    (rig, clients)
}

async fn assert_all_get_a_change(rig: &Rig, clients: &mut [Client], task: i64) {
    rig.world.commit([put(TASKS, task, 1, 0)]);
    sleep(MOMENT).await;
    assert!(clients.iter_mut().all(|client| client.take() == [Task(task)]));
}

#[tokio::test(start_paused = true)]
async fn few_clients_move_while_the_stores_are_slow() {
    let (rig, mut clients) = clients_on_one_node(MANY).await;
    rig.world.0.lock().delay = Some(Box::new(|| Duration::from_secs(2)));
    pass_time(&rig.world, 15).await;
    assert!(rig.counts()[1] < MANY as usize / 5, "{:?}", rig.counts());

    rig.world.0.lock().delay = None;
    pass_time(&rig.world, 10).await;
    assert!(rig.counts()[1] > MANY as usize * 2 / 5, "{:?}", rig.counts());
    assert_all_get_a_change(&rig, &mut clients, 1).await;
}

/// The second node is not late enough for the edge to see that.
#[tokio::test(start_paused = true)]
async fn no_client_moves_to_a_node_that_is_a_little_late() {
    let (rig, mut clients) = clients_on_one_node(USERS).await;
    rig.world.0.lock().held_back = Some(Vec::new());
    let mut sent = [0; 2];
    for step in 0..=200 {
        assert_eq!(rig.counts()[1], 0, "in step {step}");
        rig.world.commit([]);
        for (node, behind) in [(0, 0), (1, if step < 200 { 15 } else { 0 })] {
            let world = rig.world.0.lock();
            let all = world.held_back.as_ref().unwrap();
            let from = std::mem::replace(&mut sent[node], all.len().saturating_sub(behind));
            all[from..sent[node]].iter().for_each(|batch| world.send_to(node, batch.clone()));
        }
        if step < 200 {
            sleep(MOMENT).await;
        }
    }
    rig.world.0.lock().held_back = None;
    pass_time(&rig.world, 5).await;
    assert!(rig.counts()[1] > 0);
    assert_all_get_a_change(&rig, &mut clients, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_cut_off_reads_no_moves_for_the_clients_that_it_has_lost() {
    let rig = Rig::new().await;
    let clients = rig.users().await;
    rig.set([Wire::Cut; 2]);
    drop(clients);
    rig.world.0.lock().held_back = Some(Vec::new());
    rig.world.0.lock().newest = Some(rig.serves[0].frontier());
    pass_time(&rig.world, 44).await;
    rig.world.commit((2..50).map(|project| put(TEAM_PROJECTS, project, 1, project)));
    assert!(rig.counts()[0] > 0);

    let backlog = rig.world.0.lock().held_back.replace(Vec::new()).unwrap();
    rig.world.0.lock().reads = 0;
    rig.world.0.lock().newest = None;
    for part in backlog.chunks(backlog.len() / 20) {
        part.iter().for_each(|batch| rig.world.0.lock().send_to(0, batch.clone()));
        sleep(MOMENT).await;
    }
    assert_eq!((rig.counts()[0], rig.world.0.lock().reads), (0, 0));
}
