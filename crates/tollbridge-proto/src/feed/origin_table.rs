//! A publisher's exchange with each origin.

use super::FeedAnswer;
use super::status::{MAX_ROUND_TRIP, get_earliest_send_time};
use crate::session::SessionId;
use crate::{CHUNK_DURATION, Duration, Instant};

/// When each origin is due a status, and its latest answer.
#[derive(Debug, Default)]
pub(super) struct OriginTable {
    origins: Vec<OriginState>,
}

#[derive(Debug)]
struct OriginState {
    /// `None` once the session has ended. The answer still counts until it expires.
    id: Option<SessionId>,
    send_at: Instant,
    /// The latest answer, and when it arrived.
    answer: Option<(FeedAnswer, Instant)>,
}

impl OriginState {
    fn get_answer(&self, now: Instant) -> Option<&FeedAnswer> {
        let (answer, _) = self.answer.as_ref()?;
        (now - get_earliest_send_time(now, answer.echo) < MAX_ROUND_TRIP).then_some(answer)
    }
}

impl OriginTable {
    /// Returns the echo of the next status to the origin `id`, if that status is due.
    pub fn take_status_turn(&mut self, now: Instant, id: SessionId) -> Option<Option<Duration>> {
        let origin = self.find_or_insert(now, id);
        (now >= origin.send_at).then(|| {
            origin.send_at = now + CHUNK_DURATION;
            origin
                .answer
                .as_ref()
                .map(|(answer, received_at)| answer.sent_at + (now - *received_at))
        })
    }

    /// Makes every origin due a status.
    pub fn request_statuses(&mut self, now: Instant) {
        self.origins.iter_mut().for_each(|origin| origin.send_at = now);
    }

    /// Records the `answer` of the origin `id`. Returns false if it is reordered or has expired.
    pub fn record_answer(&mut self, now: Instant, id: SessionId, answer: &FeedAnswer) -> bool {
        let origin = self.find_or_insert(now, id);
        match &origin.answer {
            Some((newer, _)) if newer.echo > answer.echo => return false,
            Some(_) => {}
            // The origin needs an echo before it can follow this publisher.
            None => origin.send_at = now,
        }
        origin.answer = Some((answer.clone(), now));
        origin.get_answer(now).is_some()
    }

    pub fn remove_session(&mut self, id: SessionId) {
        for origin in &mut self.origins {
            origin.id.take_if(|own| *own == id);
        }
    }

    /// Returns the answers that have not expired.
    pub fn iter_answers(&self, now: Instant) -> impl Iterator<Item = &FeedAnswer> {
        self.origins.iter().filter_map(move |origin| origin.get_answer(now))
    }

    /// Returns the answers that have arrived recently, however long their round trips were.
    pub fn iter_received_answers(&self, now: Instant) -> impl Iterator<Item = &FeedAnswer> {
        let answers = self.origins.iter().filter_map(|origin| origin.answer.as_ref());
        answers.filter(move |(_, at)| now - *at < MAX_ROUND_TRIP).map(|(answer, _)| answer)
    }

    /// Returns the unexpired answers of open sessions, so that a restarted origin counts once.
    pub fn iter_connected_answers(&self, now: Instant) -> impl Iterator<Item = &FeedAnswer> {
        let connected = self.origins.iter().filter(|origin| origin.id.is_some());
        connected.filter_map(move |origin| origin.get_answer(now))
    }

    /// Returns the number of connected origins that have answered a status sent since `asked_at`.
    pub fn count_answering(&self, now: Instant, asked_at: Instant) -> usize {
        let answers = self.iter_connected_answers(now);
        answers.filter(|answer| Instant::ZERO + answer.echo >= asked_at).count()
    }

    fn find_or_insert(&mut self, now: Instant, id: SessionId) -> &mut OriginState {
        self.origins.retain(|origin| origin.id.is_some() || origin.get_answer(now).is_some());
        let index = self.origins.iter().position(|origin| origin.id == Some(id));
        let index = index.unwrap_or_else(|| {
            self.origins.push(OriginState { id: Some(id), send_at: now, answer: None });
            self.origins.len() - 1
        });
        &mut self.origins[index]
    }
}
