//! The properties of a feed's pictures that ffmpeg cannot follow within one process, and the filter
//! graph that converts such pictures to progressive 16:9 BT.709.

use crate::encoder::ladder;

/// Larger pictures are decoded on several threads. Each further thread delays them by one frame.
const PIXELS_PER_THREAD: u32 = 1280 * 720;
const MAX_THREAD_COUNT: u32 = 8;

/// How luma and chroma derive from red, green and blue.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Matrix {
    #[default]
    Bt709,
    Bt601,
    Bt2020,
    Smpte240,
}

/// The primaries. Those of BT.601 count as BT.709, as they do in broadcast practice.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Primaries {
    #[default]
    Bt709,
    Bt2020,
    DciP3,
    DisplayP3,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Transfer {
    #[default]
    Sdr,
    Hlg,
    Pq,
}

/// The default is progressive BT.709 of up to 720p, and untagged colour counts as BT.709.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct PictureFormat {
    matrix: Matrix,
    primaries: Primaries,
    transfer: Transfer,
    is_interlaced: bool,
    extra_thread_count: u32,
}

impl PictureFormat {
    pub(super) fn get_thread_count(&self) -> u32 {
        1 + self.extra_thread_count
    }

    /// Returns a graph that drops the pictures before `first_ms`, logs each other one for
    /// [`FormatMonitor`], halves frame rates above 35 per second, and letterboxes into the smallest
    /// supported size that holds the picture, up to `max_height` rows.
    pub(super) fn build_filter(&self, first_ms: i64, max_height: u32) -> String {
        let lower_heights = ladder::HEIGHTS.into_iter().filter(|&height| height < max_height);
        let height = lower_heights.rfold(max_height.to_string(), |larger, height| {
            format!("if(lte(max(ih,iw*sar*9/16),{height}),{height},{larger})")
        });
        // bwdif holds one picture, even a progressive one.
        let deinterlacer =
            if self.is_interlaced { "bwdif=mode=send_frame:deint=interlaced," } else { "" };
        format!(
            "settb=1/1000,select='gte(pts,{first_ms})',showinfo=checksum=0,{deinterlacer}\
             select='not(lt(t-prev_selected_t,0.028))',\
             scale=w='2*ceil({height}*min(dar,16/9)/2-0.01)':h='2*ceil({height}*min(1,16/9/dar)/2-0.01)':\
             eval=frame:out_range=tv:{},\
             format=yuv420p,setsar=1,pad=w='{height}*16/9':h='{height}':x=-1:y=-1:eval=frame",
            self.build_colour_conversion()
        )
    }

    /// Returns the colour options of `scale`, followed by any further filters.
    fn build_colour_conversion(&self) -> String {
        let (scale_matrix, zscale_matrix) = match self.matrix {
            Matrix::Bt709 => ("bt709", "bt709"),
            Matrix::Bt601 => ("bt601", "smpte170m"),
            Matrix::Bt2020 => ("bt2020", "bt2020nc"),
            Matrix::Smpte240 => ("smpte240m", "smpte240m"),
        };
        if (self.primaries, self.transfer) == (Primaries::Bt709, Transfer::Sdr) {
            let flags =
                if self.matrix == Matrix::Bt709 { "" } else { ":flags=bicubic+accurate_rnd" };
            return format!("in_color_matrix={scale_matrix}:out_color_matrix=bt709{flags}");
        }
        let primaries = match self.primaries {
            Primaries::Bt709 => "bt709",
            Primaries::Bt2020 => "bt2020",
            Primaries::DciP3 => "smpte431",
            Primaries::DisplayP3 => "smpte432",
        };
        // HDR reference white is 203 cd/m² (BT.2408). Up to 60 % of it the light is unchanged, and
        // the range from there to 1000 cd/m² is compressed.
        let tone_mapper = "tonemap=mobius:param=0.6:peak=4.93:desat=0,";
        let (transfer, tone_mapper) = match self.transfer {
            Transfer::Sdr => ("bt709", ""),
            Transfer::Hlg => ("arib-std-b67", tone_mapper),
            Transfer::Pq => ("smpte2084", tone_mapper),
        };
        format!(
            "in_color_matrix={scale_matrix}:out_color_matrix={scale_matrix},format=yuv420p10le,\
             setparams=range=tv:colorspace={zscale_matrix}:color_primaries={primaries}:color_trc={transfer},\
             zscale=m=gbr:r=pc:p=bt709:t=linear:npl=203,format=gbrpf32le,{tone_mapper}\
             zscale=m=bt709:r=tv:t=bt709"
        )
    }
}

/// The first picture that a decoder's format does not fit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct FormatChange {
    pub(super) time_ms: i64,
    pub(super) format: PictureFormat,
}

/// Compares the pictures that ffmpeg's `showinfo` filter logs with the format in use.
pub(super) struct FormatMonitor {
    format: PictureFormat,
    /// The picture whose first line has been read. Its colour follows on a later line.
    picture: Option<FormatChange>,
}

impl FormatMonitor {
    pub(super) fn new(format: PictureFormat) -> Self {
        Self { format, picture: None }
    }

    pub(super) fn read_line(&mut self, line: &str) -> Option<FormatChange> {
        if line.contains(" pts_time:") {
            self.picture = self.parse_picture(line);
        }
        // Another thread's message can follow the last field without a separator.
        let transfer = match find_field(line, " color_trc:")? {
            name if name.starts_with("arib-std-b67") => Transfer::Hlg,
            name if name.starts_with("smpte2084") => Transfer::Pq,
            _ => Transfer::Sdr,
        };
        let is_hdr = transfer != Transfer::Sdr;
        let matrix = match find_field(line, " color_space:")? {
            "bt470bg" | "smpte170m" | "fcc" => Matrix::Bt601,
            "bt2020nc" | "bt2020c" => Matrix::Bt2020,
            "smpte240m" => Matrix::Smpte240,
            "unknown" if is_hdr => Matrix::Bt2020,
            _ => Matrix::Bt709,
        };
        let primaries = match find_field(line, " color_primaries:")? {
            "bt2020" => Primaries::Bt2020,
            "smpte431" => Primaries::DciP3,
            "smpte432" => Primaries::DisplayP3,
            "unknown" if matrix == Matrix::Bt2020 => Primaries::Bt2020,
            _ => Primaries::Bt709,
        };
        let picture = self.picture.take()?;
        let format = PictureFormat { matrix, primaries, transfer, ..picture.format };
        (format != self.format).then_some(FormatChange { format, ..picture })
    }

    /// The deinterlacer and the threads are never removed, because they suit any picture.
    fn parse_picture(&self, line: &str) -> Option<FormatChange> {
        let (width, height) = find_field(line, " s:")?.split_once('x')?;
        let pixel_count = width.parse::<u32>().ok()?.saturating_mul(height.parse().ok()?);
        let thread_count = pixel_count.div_ceil(PIXELS_PER_THREAD).clamp(1, MAX_THREAD_COUNT);
        let format = PictureFormat {
            is_interlaced: self.format.is_interlaced
                || matches!(find_field(line, " i:")?, "T" | "B"),
            extra_thread_count: self.format.extra_thread_count.max(thread_count - 1),
            ..self.format
        };
        Some(FormatChange { time_ms: find_field(line, " pts:")?.parse().ok()?, format })
    }
}

fn find_field<'a>(line: &'a str, label: &str) -> Option<&'a str> {
    line.split_once(label)?.1.split_whitespace().next()
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNTAGGED: &str = "color_space:unknown color_primaries:unknown color_trc:unknown";

    fn read_picture(
        monitor: &mut FormatMonitor,
        geometry: &str,
        colour: &str,
    ) -> Option<PictureFormat> {
        let lines = [
            format!(
                "[info] n:   1 pts:    120 pts_time:0.12 fmt:yuv420p {geometry} iskey:1 type:I"
            ),
            "[info]   side data - User Data Unregistered:".into(),
            format!("[info] color_range:tv {colour}"),
        ];
        let change = lines.iter().find_map(|line| monitor.read_line(line))?;
        assert_eq!(change.time_ms, 120);
        Some(change.format)
    }

    #[test]
    fn untagged_properties_follow_from_the_tagged_ones() {
        let mut monitor = FormatMonitor::new(PictureFormat::default());
        let geometry = "sar:1/1 s:1280x720 i:P";
        assert_eq!(read_picture(&mut monitor, geometry, UNTAGGED), None);
        let colour = "color_space:unknown color_primaries:unknown color_trc:smpte2084";
        let format = read_picture(&mut monitor, geometry, colour).unwrap();
        assert_eq!((format.matrix, format.primaries), (Matrix::Bt2020, Primaries::Bt2020));
    }

    #[test]
    fn alternating_field_order_and_size_need_one_new_decoder() {
        let geometries = ["sar:1/1 s:1920x1080 i:T", "sar:1/1 s:640x360 i:P"];
        let mut monitor = FormatMonitor::new(PictureFormat::default());
        let format = read_picture(&mut monitor, geometries[0], UNTAGGED).unwrap();
        assert_eq!((format.is_interlaced, format.get_thread_count()), (true, 3));
        let mut monitor = FormatMonitor::new(format);
        for geometry in geometries.repeat(2) {
            assert_eq!(read_picture(&mut monitor, geometry, UNTAGGED), None);
        }
    }
}
