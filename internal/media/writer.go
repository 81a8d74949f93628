package media

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/Eyevinn/mp4ff/ivf"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/webm"
	"tuvalo.example/spectator/protocol"
)

// ivfTicksPerSecond is the time base of written IVF files. ffmpeg takes a coarse
// time base for the frame rate, and would then duplicate or drop pictures.
const ivfTicksPerSecond = 1_000_000

// getFourCC returns the IVF code of a WebCodecs codec string, or "" for H.264.
func getFourCC(codecString string) (string, error) {
	switch codec.FindName(codecString) {
	case codec.H264:
		return "", nil
	case codec.VP8:
		return ivf.CodecVP8, nil
	case codec.VP9:
		return ivf.CodecVP9, nil
	case codec.AV1:
		return ivf.CodecAV1, nil
	}
	return "", protocol.Errorf(protocol.CodeBadRequest,
		"codec %q has no file format; H.264, VP8, VP9 and AV1 do", codecString)
}

// GetFileType describes the files that Writer produces for a codec. extension includes the dot.
func GetFileType(codecString string) (extension, contentType string, err error) {
	switch fourCC, err := getFourCC(codecString); {
	case err != nil:
		return "", "", err
	case fourCC == "":
		return ".h264", "video/h264", nil
	}
	return ".ivf", "video/x-ivf", nil
}

// ffmpegMatrices maps the matrices of WebCodecs, other than BT.601, to their names in ffmpeg's scale filter.
var ffmpegMatrices = map[string]string{"bt709": "bt709", "bt2020-ncl": "bt2020"}

// ListFileWarnings says what a file with extension, which is not MP4Extension, loses of an epoch with config.
func ListFileWarnings(extension string, config protocol.StreamConfig) (warnings []string) {
	isVP8 := codec.FindName(config.Codec) == codec.VP8
	switch {
	case !config.HasAudio() || extension == webm.Extension && config.Audio.IsOpus():
	case isVP8 && !config.Audio.IsOpus():
		warnings = append(warnings, "the file has no sound, because no file of VP8 can hold AAC")
	default:
		warnings = append(warnings, fmt.Sprintf("the file has no sound, because %s cannot hold any; use %s",
			extension, getPlayableExtension(config.Codec)))
	}
	if color := config.ColorSpace; isVP8 && (color.FullRange || ffmpegMatrices[color.Matrix] != "") {
		colorRange := map[bool]string{true: "pc", false: "tv"}[color.FullRange]
		warnings = append(warnings, fmt.Sprintf("players will show wrong colors, because VP8 cannot declare its color space; "+
			"convert it with ffmpeg -vf scale=in_color_matrix=%s:in_range=%s:out_color_matrix=bt601:out_range=tv",
			cmp.Or(ffmpegMatrices[color.Matrix], "bt601"), colorRange))
	}
	return warnings
}

// Writer writes video frames as an Annex B stream (H.264, which has no timestamps) or an
// IVF file (other codecs, with timestamps from 0). It neither seeks nor buffers,
// so the output is complete after every frame.
type Writer struct {
	output         io.Writer
	ivfWriter      *ivf.Writer // nil for H.264
	started        bool
	firstTimestamp time.Duration
}

// NewWriter writes the file header, if the format has one.
func NewWriter(output io.Writer, config protocol.StreamConfig) (*Writer, error) {
	fourCC, err := getFourCC(config.Codec)
	if err != nil {
		return nil, err
	}
	writer := &Writer{output: output}
	if fourCC != "" {
		writer.ivfWriter, err = ivf.NewWriter(output, ivf.FileHeader{
			FourCC: fourCC, Width: uint16(config.Width), Height: uint16(config.Height),
			Rate: ivfTicksPerSecond, Scale: 1,
		})
	}
	return writer, err
}

// WriteFrame appends frame, whose reference must have been written. It omits an audio frame.
func (w *Writer) WriteFrame(frame *protocol.Frame) (err error) {
	if frame.Kind == protocol.Audio {
		return nil
	} else if !w.started {
		w.started, w.firstTimestamp = true, frame.Timestamp
	}
	if w.ivfWriter != nil {
		timestamp := uint64((frame.Timestamp - w.firstTimestamp).Microseconds())
		err = w.ivfWriter.WriteFrame(ivf.Frame{Timestamp: timestamp, Data: frame.Payload})
	} else {
		_, err = w.output.Write(frame.Payload)
	}
	if err != nil {
		return fmt.Errorf("write frame %d: %w", frame.Sequence, err)
	}
	return nil
}
