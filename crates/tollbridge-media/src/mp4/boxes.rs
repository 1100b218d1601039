//! The boxes of a fragmented MP4 stream with one H.264 track and one AAC track.

use mp4_atom::esds::{DecoderConfig, DecoderSpecific, EsDescriptor};
use mp4_atom::{
    Audio, Avc1, Avcc, Codec, Dinf, Dref, DrefEntry, Encode, Error, Esds, Ftyp, Hdlr, Mdat, Mdhd,
    Mdia, Mfhd, Minf, Moof, Moov, Mp4a, Mvex, Mvhd, Stbl, Stco, Stsd, Tfdt, Tfhd, Tkhd, Traf, Trak,
    Trex, Trun, TrunEntry, Url, Visual,
};

use crate::MuxError;
use crate::h264::{ParameterSets, TIMESCALE, get_width};
use crate::payload::AUDIO_SAMPLE_RATE;

const TRACK_IDS: [u32; 2] = [1, 2];
/// The sample flags of ISO/IEC 14496-12, clause 8.8.3.1.
const SYNC_FLAGS: u32 = 0x0200_0000;
const DEPENDENT_FLAGS: u32 = 0x0101_0000;
const BOX_HEADER_BYTES: usize = 8;

/// The samples of one track in one fragment. Times are in the track's timescale.
#[derive(Default)]
pub(super) struct TrackRun {
    decode_time: u64,
    entries: Vec<TrunEntry>,
    data: Vec<u8>,
}

impl TrackRun {
    pub(super) fn new(decode_time: u64) -> Self {
        Self { decode_time, ..Self::default() }
    }

    /// Appends a sample that is presented `delay` after it is decoded.
    pub(super) fn push_sample(&mut self, data: &[u8], duration: u32, delay: u32, is_sync: bool) {
        self.entries.push(TrunEntry {
            duration: Some(duration),
            size: Some(data.len() as u32),
            flags: Some(if is_sync { SYNC_FLAGS } else { DEPENDENT_FLAGS }),
            cts: Some(delay.into()),
        });
        self.data.extend(data);
    }
}

/// Returns the media segment with the video run and the audio run of `runs`.
pub(super) fn build_media_segment(number: u32, runs: [TrackRun; 2]) -> Result<Vec<u8>, Error> {
    let encode_header = |mut data_offset: usize| {
        let build_track = |(track_id, run): (u32, &TrackRun)| {
            let samples = run.entries.clone().into();
            let trun = Trun { data_offset: Some(data_offset as i32), samples };
            data_offset += run.data.len();
            Traf {
                tfhd: Tfhd { track_id, default_base_is_moof: true, ..Tfhd::default() },
                tfdt: Some(Tfdt { base_media_decode_time: run.decode_time }),
                trun: vec![trun],
                ..Traf::default()
            }
        };
        let tracks = TRACK_IDS.into_iter().zip(&runs).filter(|(_, run)| !run.entries.is_empty());
        let mut bytes = Vec::new();
        Moof { mfhd: Mfhd { sequence_number: number }, traf: tracks.map(build_track).collect() }
            .encode(&mut bytes)?;
        Ok::<_, Error>(bytes)
    };
    let mut bytes = encode_header(encode_header(0)?.len() + BOX_HEADER_BYTES)?;
    Mdat { data: runs.map(|run| run.data).concat() }.encode(&mut bytes)?;
    Ok(bytes)
}

/// Returns the initialization segment for pictures with `height` rows.
pub fn build_initialization_segment(height: u16) -> Result<Vec<u8>, MuxError> {
    let mut bytes = Vec::new();
    let compatible_brands = vec![b"iso6".into(), b"mp41".into()];
    Ftyp { major_brand: b"iso6".into(), minor_version: 0, compatible_brands }.encode(&mut bytes)?;
    let trex = TRACK_IDS.map(|track_id| Trex {
        track_id,
        default_sample_description_index: 1,
        ..Trex::default()
    });
    let mvhd = Mvhd {
        timescale: TIMESCALE,
        rate: 1.into(),
        volume: 1.into(),
        next_track_id: TRACK_IDS[1] + 1,
        ..Mvhd::default()
    };
    let trak = vec![build_video_track(height)?, build_audio_track()];
    let mvex = Some(Mvex { mehd: None, trex: trex.into() });
    Moov { mvhd, mvex, trak, ..Moov::default() }.encode(&mut bytes)?;
    Ok(bytes)
}

fn build_video_track(height: u16) -> Result<Trak, Error> {
    let (width, sets) = (get_width(height), ParameterSets::new(height));
    // Safari and televisions read the parameter sets only from the sample entry `avc1`.
    let codec = Codec::Avc1(Avc1 {
        visual: Visual { data_reference_index: 1, width, height, ..Visual::default() },
        avcc: Avcc::new(&sets.sequence, &sets.picture)?,
        ..Avc1::default()
    });
    let mut track = build_track(TRACK_IDS[0], b"vide", TIMESCALE, codec);
    (track.tkhd.width, track.tkhd.height) = (width.into(), height.into());
    track.mdia.minf.vmhd = Some(Default::default());
    Ok(track)
}

fn build_audio_track() -> Trak {
    // AAC-LC at 48 kHz in stereo, as an audio stream of ISO/IEC 14496-3.
    let dec_config = DecoderConfig {
        object_type_indication: 0x40,
        stream_type: 5,
        dec_specific: Some(DecoderSpecific {
            profile: 2,
            freq_index: 3,
            chan_conf: 2,
            raw: vec![],
        }),
        ..DecoderConfig::default()
    };
    let codec = Codec::Mp4a(Mp4a {
        audio: Audio {
            data_reference_index: 1,
            channel_count: 2,
            sample_size: 16,
            sample_rate: (AUDIO_SAMPLE_RATE as u16).into(),
        },
        esds: Esds { es_desc: EsDescriptor { dec_config, ..EsDescriptor::default() } },
        btrt: None,
        taic: None,
    });
    let mut track = build_track(TRACK_IDS[1], b"soun", AUDIO_SAMPLE_RATE, codec);
    track.tkhd.volume = 1.into();
    track.mdia.minf.smhd = Some(Default::default());
    track
}

fn build_track(track_id: u32, handler: &[u8; 4], timescale: u32, codec: Codec) -> Trak {
    let minf = Minf {
        dinf: Dinf { dref: Dref { entries: vec![DrefEntry::Url(Url::default())] } },
        stbl: Stbl {
            stsd: Stsd { codecs: vec![codec] },
            stco: Some(Stco::default()),
            ..Stbl::default()
        },
        ..Minf::default()
    };
    Trak {
        tkhd: Tkhd { track_id, enabled: true, in_movie: true, ..Tkhd::default() },
        mdia: Mdia {
            mdhd: Mdhd { timescale, language: "und".into(), ..Mdhd::default() },
            hdlr: Hdlr { handler: handler.into(), name: String::new() },
            minf,
        },
        ..Trak::default()
    }
}
