//! Memory that a host's runner shares with its peer processes.
//!
//! The runner controls each link through it without a system call at the peer, and the byte counts
//! in it outlive a killed process.

use std::fs::File;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};
use tollbridge_netem::{Fault, LinkMode, TrueState};
use tollbridge_proto::{Bitrate, Duration, Instant};

/// Keeps a stored clock offset positive, so that 0 can stand for "no sample".
const OFFSET_BIAS: u64 = 1 << 62;
/// Two hosts' clocks are assumed to drift apart by at most one part in this many.
const CLOCK_DRIFT_DIVISOR: u64 = 5_000;
/// A slot stores a fault as its index here.
const FAULTS: [Fault; 7] = [
    Fault::Corrupt,
    Fault::Withhold,
    Fault::Replay,
    Fault::FalseCapacity,
    Fault::FalseSubtree,
    Fault::FalseFeedback,
    Fault::FalseClock,
];

/// The mapping. It consists of atomic integers only, and starts as zeros.
#[repr(C)]
struct Region {
    clock_offsets: [AtomicU64; SharedMemory::MAX_HOST_COUNT],
    slots: [Slot; SharedMemory::SLOT_COUNT],
}

/// A handle to the shared memory of one host.
#[derive(Debug, Clone)]
pub struct SharedMemory(Arc<MmapRaw>);

impl SharedMemory {
    /// The largest number of hosts in a run.
    pub const MAX_HOST_COUNT: usize = 4_096;
    /// The largest number of processes that one host starts in a run. Unused slots take no memory.
    pub const SLOT_COUNT: usize = 1 << 18;

    /// Creates the memory, and returns it with the anonymous file that other processes map.
    pub fn create() -> io::Result<(Self, File)> {
        let file = File::from(memfd_create("tollbridge-swarm", MemfdFlags::CLOEXEC)?);
        file.set_len(size_of::<Region>() as u64)?;
        Ok((Self::map_file(&file)?, file))
    }

    /// Maps a `file` that [`create`](Self::create) returned.
    pub fn map_file(file: impl memmap2::MmapAsRawDesc) -> io::Result<Self> {
        let mapping = MmapRaw::map_raw(file)?;
        if mapping.len() != size_of::<Region>() {
            return Err(io::Error::other("the file is not a swarm's shared memory"));
        }
        Ok(Self(Arc::new(mapping)))
    }

    /// Returns the slot at `index`, which must be below [`SLOT_COUNT`](Self::SLOT_COUNT).
    pub fn get_slot(&self, index: usize) -> &Slot {
        &self.get_region().slots[index]
    }

    /// Returns the local time at which the clock of host `host_index` showed `sent_at`.
    ///
    /// The offset comes from the fastest bundle that any local process has received from that
    /// host, so neither the hosts' clock difference nor real jitter enters the emulated delays.
    pub fn convert_remote_time(
        &self,
        host_index: u32,
        sent_at: Instant,
        received_at: Instant,
    ) -> Instant {
        let offset = &self.get_region().clock_offsets[host_index as usize];
        let biased_sent_at = sent_at.as_micros().wrapping_add(OFFSET_BIAS);
        let sample = biased_sent_at.wrapping_sub(received_at.as_micros());
        let best_sample = offset.load(Relaxed);
        if sample > best_sample {
            offset.fetch_max(sample, Relaxed);
        }
        Instant::from_micros(biased_sent_at.wrapping_sub(sample.max(best_sample)))
    }

    /// Weakens the clock offsets of `host_count` hosts by the drift that `elapsed` allows.
    pub fn age_clock_offsets(&self, host_count: usize, elapsed: Duration) {
        let drift_micros = elapsed.as_micros() / CLOCK_DRIFT_DIVISOR;
        for offset in &self.get_region().clock_offsets[..host_count] {
            offset.update(Relaxed, Relaxed, |value| value.saturating_sub(drift_micros));
        }
    }

    #[expect(unsafe_code, reason = "no safe interface lends atomics in a shared mapping")]
    fn get_region(&self) -> &Region {
        // SAFETY: the mapping is page-aligned, has the size of `Region` and lives as long as
        // `self`. Every bit pattern is a valid `Region`, and all processes access it atomically.
        unsafe { &*self.0.as_ptr().cast() }
    }
}

/// The part of a link that changes during a run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LinkState {
    /// The uplink capacity.
    pub uplink: Bitrate,
    /// The downlink capacity.
    pub downlink: Bitrate,
    /// How the uplink and the downlink provide those capacities.
    pub modes: [LinkMode; 2],
    /// The public address. A new one replaces the NAT.
    pub public_ip: Ipv4Addr,
    /// The side of a partition.
    pub side: u32,
    /// The misbehaviour that the process is to inject.
    pub fault: Option<Fault>,
    /// When the process last continued after a pause.
    pub resumed_at: Instant,
}

/// One process's link state and byte count, on a cache line of their own.
///
/// The fields are independent of each other, so a reader needs no consistent snapshot.
#[derive(Debug)]
#[repr(C, align(64))]
pub struct Slot {
    uplink_bps: AtomicU64,
    downlink_bps: AtomicU64,
    mode_bits: [AtomicU64; 2],
    resumed_at_micros: AtomicU64,
    sent_bytes: AtomicU64,
    public_ip: AtomicU32,
    side: AtomicU32,
    fault_index: AtomicU32,
}

impl Slot {
    /// Sets the link's state. The process applies it at its next tick.
    pub fn store_state(&self, state: &TrueState) {
        let fault_index = FAULTS.iter().position(|&fault| Some(fault) == state.fault);
        self.uplink_bps.store(state.uplink.as_bps(), Relaxed);
        self.downlink_bps.store(state.downlink.as_bps(), Relaxed);
        for (bits, mode) in self.mode_bits.iter().zip(state.modes) {
            bits.store(mode.to_bits(), Relaxed);
        }
        self.public_ip.store(state.address.ip().to_bits(), Relaxed);
        self.side.store(state.side, Relaxed);
        self.fault_index.store(fault_index.unwrap_or(FAULTS.len()) as u32, Relaxed);
    }

    /// Notes that the process continues at `now` after a pause.
    pub fn store_resume_time(&self, now: Instant) {
        self.resumed_at_micros.store(now.as_micros(), Relaxed);
    }

    /// Returns the bytes of the IP packets that the process has offered to its uplink.
    pub fn load_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    pub(super) fn add_sent_bytes(&self, bytes: u64) {
        self.sent_bytes.fetch_add(bytes, Relaxed);
    }

    pub(super) fn load_state(&self) -> LinkState {
        LinkState {
            uplink: Bitrate::from_bps(self.uplink_bps.load(Relaxed)),
            downlink: Bitrate::from_bps(self.downlink_bps.load(Relaxed)),
            modes: self.mode_bits.each_ref().map(|bits| LinkMode::from_bits(bits.load(Relaxed))),
            public_ip: self.public_ip.load(Relaxed).into(),
            side: self.side.load(Relaxed),
            fault: FAULTS.get(self.fault_index.load(Relaxed) as usize).copied(),
            resumed_at: Instant::from_micros(self.resumed_at_micros.load(Relaxed)),
        }
    }
}
