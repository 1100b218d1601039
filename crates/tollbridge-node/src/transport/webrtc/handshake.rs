//! A connection's DTLS handshake, whose public-key operations run as jobs.

use std::sync::{Arc, mpsc};

use tollbridge_proto::{Instant, Locator};
use tollbridge_webrtc::{
    Channel, ChannelError, ChannelEvent, ChannelProfile, DtlsRole, SessionKeys,
};

use crate::transport::demultiplexer::is_dtls;
use crate::workers::{Priority, WorkerQueue};

/// The packets that one handshake takes, retransmissions included. It bounds the cost of forged ones.
const MAX_PACKET_COUNT: usize = 48;
/// The packets that wait for a job.
const MAX_WAITING_COUNT: usize = 8;
/// RTP and RTCP wait until the end, so they leave room for a repeated flight.
const MAX_WAITING_RTP_COUNT: usize = 4;

/// The part of a handshake that stays with its connection.
pub(super) struct Handshake {
    profile: ChannelProfile,
    /// `None` before the first job, and during each.
    channel: Option<Box<Channel>>,
    running_job_id: Option<u64>,
    waiting_packets: Vec<Vec<u8>>,
    packet_count: usize,
    timeout_at: Instant,
}

/// One step of a handshake.
pub(super) struct Job {
    pub locator: Locator,
    id: u64,
    now: Instant,
    profile: ChannelProfile,
    channel: Option<Box<Channel>>,
    input_packets: Vec<Vec<u8>>,
    pub output_packets: Vec<Vec<u8>>,
    result: Result<Option<Box<SessionKeys>>, ChannelError>,
}

/// A complete handshake.
pub(super) struct Completion {
    pub channel: Box<Channel>,
    pub keys: Box<SessionKeys>,
    /// The packets that have followed its last one.
    pub later_packets: Vec<Vec<u8>>,
}

/// The jobs of one thread's connections.
pub(super) struct JobQueue {
    /// Without them, a job runs at once.
    workers: Option<Arc<WorkerQueue>>,
    sender: mpsc::Sender<Job>,
    finished_jobs: mpsc::Receiver<Job>,
    running_count: usize,
    next_id: u64,
}

impl Handshake {
    pub fn new(profile: ChannelProfile) -> Self {
        let is_client = profile.role == DtlsRole::Client;
        Self {
            profile,
            channel: None,
            running_job_id: None,
            waiting_packets: Vec::new(),
            packet_count: 0,
            timeout_at: if is_client { Instant::ZERO } else { Instant::NEVER },
        }
    }

    /// Returns when [`Self::poll_job`] has a job.
    pub fn poll_timeout(&self) -> Instant {
        match self.running_job_id {
            Some(_) => Instant::NEVER,
            None if self.waiting_packets.iter().any(|packet| is_dtls(packet)) => Instant::ZERO,
            None => self.timeout_at,
        }
    }

    pub fn queue_packet(&mut self, packet: &[u8]) {
        let max_count = if is_dtls(packet) { MAX_WAITING_COUNT } else { MAX_WAITING_RTP_COUNT };
        if self.packet_count < MAX_PACKET_COUNT && self.waiting_packets.len() < max_count {
            self.packet_count += 1;
            self.waiting_packets.push(packet.to_vec());
        }
    }

    /// Returns the next job, if there is work and none runs.
    pub fn poll_job(&mut self, now: Instant, locator: Locator, jobs: &mut JobQueue) -> Option<Job> {
        if now < self.poll_timeout() {
            return None;
        }
        // RTP can overtake the last flight, and waits for its keys.
        let input_packets: Vec<_> =
            self.waiting_packets.extract_if(.., |own| is_dtls(own)).collect();
        jobs.next_id += 1;
        self.running_job_id = Some(jobs.next_id);
        Some(Job {
            locator,
            id: jobs.next_id,
            now,
            profile: self.profile.clone(),
            channel: self.channel.take(),
            input_packets,
            output_packets: Vec::new(),
            result: Ok(None),
        })
    }

    /// Returns whether `job` is its own, and not that of a replaced connection.
    pub fn is_waiting_for(&self, job: &Job) -> bool {
        self.running_job_id == Some(job.id)
    }

    pub fn finish_job(&mut self, job: Job) -> Result<Option<Completion>, ChannelError> {
        self.running_job_id = None;
        let (keys, Some(channel)) = (job.result?, job.channel) else { return Ok(None) };
        let Some(keys) = keys else {
            (self.timeout_at, self.channel) = (channel.poll_timeout(), Some(channel));
            return Ok(None);
        };
        let mut later_packets = job.input_packets;
        later_packets.append(&mut self.waiting_packets);
        Ok(Some(Completion { channel, keys, later_packets }))
    }
}

impl Job {
    fn advance_handshake(&mut self) -> Result<Option<Box<SessionKeys>>, ChannelError> {
        let channel =
            self.channel.get_or_insert_with(|| Box::new(Channel::new(self.now, &self.profile)));
        let mut emit = |event: ChannelEvent<'_>| {
            if let ChannelEvent::Packet(packet) = event {
                self.output_packets.push(packet.to_vec());
            }
        };
        if self.input_packets.is_empty() {
            channel.handle_timeout(self.now, &mut emit)?;
        }
        while !self.input_packets.is_empty() {
            channel.handle_packet(self.now, &self.input_packets.remove(0), &mut emit)?;
            if let Some(keys) = channel.take_keys() {
                return Ok(Some(keys));
            }
        }
        Ok(None)
    }
}

impl JobQueue {
    pub fn new(workers: Option<Arc<WorkerQueue>>) -> Self {
        let (sender, finished_jobs) = mpsc::channel();
        Self { workers, sender, finished_jobs, running_count: 0, next_id: 0 }
    }

    pub fn get_running_count(&self) -> usize {
        self.running_count
    }

    pub fn start_job(&mut self, mut job: Job) {
        self.running_count += 1;
        let sender = self.sender.clone();
        let run_job = move || {
            job.result = job.advance_handshake();
            // The node may have stopped.
            let _ = sender.send(job);
        };
        match &self.workers {
            Some(workers) => workers.push_job(Priority::DtlsHandshake, Box::new(|_| run_job())),
            None => run_job(),
        }
    }

    pub fn poll_finished_job(&mut self) -> Option<Job> {
        self.finished_jobs.try_recv().inspect(|_| self.running_count -= 1).ok()
    }
}

#[cfg(test)]
mod tests {
    use tollbridge_webrtc::{Behaviour, Certificate};

    use super::*;

    /// Returns the number of jobs that `packets` cause, when each arrives after the previous job.
    fn count_jobs(packets: impl Iterator<Item = [u8; 20]>) -> usize {
        let certificate = Arc::new(Certificate::from_seed([1; 32]));
        let profile =
            ChannelProfile { role: DtlsRole::Server, certificate, behaviour: Behaviour::Native };
        let (mut handshake, mut jobs) = (Handshake::new(profile), JobQueue::new(None));
        let causes_job = |packet: &[u8; 20]| {
            handshake.queue_packet(packet);
            let job = handshake.poll_job(Instant::ZERO, ([192, 0, 2, 1], 9).into(), &mut jobs);
            job.into_iter().for_each(|job| jobs.start_job(job));
            jobs.poll_finished_job().map(|job| handshake.finish_job(job).unwrap()).is_some()
        };
        packets.filter(causes_job).count()
    }

    #[test]
    fn malformed_packets_cause_a_bounded_number_of_jobs() {
        assert_eq!(count_jobs(std::iter::repeat_n([22; 20], 1_000)), MAX_PACKET_COUNT);
    }

    #[test]
    fn early_rtp_leaves_room_for_a_repeated_flight() {
        assert_eq!(count_jobs(std::iter::repeat_n([128; 20], 100).chain([[22; 20]])), 1);
    }
}
