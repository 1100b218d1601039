//! Random schedules of faults and requests.

use fastrand::Rng;

/// The times after the start at which faults begin: before and after the first publisher's timeline
/// is settled.
pub const WARM_UPS_S: [f64; 2] = [2.5, 3.6];

#[derive(Debug, Clone)]
pub enum Action {
    /// Starts a node anew.
    Restart(usize),
    Kill(usize),
    KillServers,
    Pause(usize),
    Resume(usize),
    /// Loses what the nodes of one mask send to the others, and in both directions unless one-way.
    Split {
        side_mask: u16,
        is_one_way: bool,
    },
    /// Cuts a publisher and an origin off from all others, and restarts both.
    RestartApart {
        publisher: usize,
        origin: usize,
    },
    /// Loses what one node sends to another.
    Cut(usize, usize),
    Heal,
    ToggleFeed(usize),
    ToggleFreeze(usize),
    RequestTakeover(usize),
    RequestEnd {
        publisher: usize,
        buffered_count: u32,
    },
    EndSource(usize),
    /// Restarts an origin's host, which invalidates the ages of its stored ends.
    Reboot(usize),
    /// Restarts an origin with an empty disk.
    ReplaceDisk(usize),
    /// Makes an origin's writes fail, or succeed again.
    ToggleDisk(usize),
}

/// The actions of one run, each with the seconds that follow it.
#[derive(Debug, Clone)]
pub struct Schedule {
    pub seed: u64,
    /// The numbers of publishers, origins and viewers.
    pub counts: [usize; 3],
    /// Whether every node that runs reaches every other.
    pub is_connected: bool,
    /// Whether origins store their ends. Otherwise each restart loses them.
    pub has_disks: bool,
    pub warm_up_s: f64,
    pub actions: Vec<(Action, f64)>,
}

impl Schedule {
    pub fn generate(seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let counts = [(); 3].map(|()| random.usize(2..=3));
        let (is_connected, has_ends) = (random.u8(..4) == 0, random.u8(..3) == 0);
        let node_count: usize = counts.iter().sum();
        let mut actions = Vec::new();
        for _ in 0..random.usize(1..=12) {
            let (node, publisher) = (random.usize(..node_count), random.usize(..counts[0]));
            let server = random.usize(..counts[0] + counts[1]);
            let action = match random.u8(..22) {
                0..3 => Action::Restart(server),
                3..5 => Action::Kill(server),
                5 => Action::KillServers,
                6 => Action::ToggleFeed(publisher),
                7 => Action::ToggleFreeze(publisher),
                8 => Action::RequestTakeover(publisher),
                9..11 if has_ends => {
                    Action::RequestEnd { publisher, buffered_count: random.u32(..6) }
                }
                11 if has_ends => Action::EndSource(publisher),
                9..12 => Action::Restart(server),
                _ if is_connected => Action::Restart(server),
                12 => Action::Restart(node),
                13 => Action::Pause(node),
                14 => Action::Resume(node),
                15..18 => {
                    Action::Split { side_mask: random.u16(..), is_one_way: random.u8(..3) == 0 }
                }
                18 => Action::Cut(node, server),
                19..21 => Action::RestartApart {
                    publisher,
                    origin: counts[0] + random.usize(..counts[1]),
                },
                _ => Action::Heal,
            };
            actions.push((action, generate_gap_s(&mut random)));
        }
        Self { seed, counts, is_connected, has_disks: false, warm_up_s: WARM_UPS_S[1], actions }
    }

    /// Returns the schedule of `seed` with disks, and with ends, next broadcasts, selections and disk
    /// faults between its actions.
    pub fn generate_with_broadcasts(seed: u64) -> Self {
        let mut schedule = Self { has_disks: true, ..Self::generate(seed) };
        let mut random = Rng::with_seed(seed).fork();
        let [publisher_count, origin_count, viewer_count] = schedule.counts;
        for _ in 0..random.usize(2..=8) {
            let publisher = random.usize(..publisher_count);
            let origin = publisher_count + random.usize(..origin_count);
            let viewer = publisher_count + origin_count + random.usize(..viewer_count);
            let buffered_count = random.u32(..10);
            // Every publisher but the live one refuses.
            let requests = (0..publisher_count)
                .map(|publisher| Action::RequestEnd { publisher, buffered_count });
            let mut actions: Vec<_> = match random.u8(..9) {
                0..2 => requests.map(|request| (request, 0.0)).collect(),
                2 => vec![(Action::EndSource(publisher), 0.0)],
                3 => vec![(Action::Reboot(origin), 0.0)],
                4 => vec![(Action::ReplaceDisk(origin), 0.0)],
                5 => vec![(Action::ToggleDisk(origin), 0.0)],
                _ => vec![(Action::RequestTakeover(publisher), 0.0)],
            };
            let last_index = actions.len() - 1;
            actions[last_index].1 = generate_gap_s(&mut random);
            if last_index > 0 && random.u8(..4) > 0 {
                actions.push((Action::Restart(publisher), 0.0));
                actions.push((Action::Restart(viewer), generate_gap_s(&mut random)));
            }
            let index = random.usize(..=schedule.actions.len());
            schedule.actions.splice(index..index, actions);
        }
        schedule
    }
}

/// Most faults overlap the recovery from the previous one, and some outlast every timeout.
fn generate_gap_s(random: &mut Rng) -> f64 {
    let max_gap_s = [0.0, 0.3, 1.2, 1.2, 3.0, 7.0][random.usize(..6)];
    (max_gap_s * random.f64() * 100.0).round() / 100.0
}
