package media

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/media/webm"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// MP4Extension names the container of isobmff.Writer.
const MP4Extension = ".mp4"

// containersByExtension maps the extensions of video files to the usual one of their container.
var containersByExtension = map[string]string{
	".mp4": MP4Extension, ".m4v": MP4Extension, ".mov": MP4Extension, ".h264": ".h264", ".264": ".h264", ".ivf": ".ivf",
	".webm": ".webm", ".mkv": ".mkv", ".ts": ".ts", ".flv": ".flv", ".avi": ".avi",
}

// ChooseContainer returns MP4Extension, webm.Extension or the extension of GetFileType, which is also the
// result for a fileName that names no container.
func ChooseContainer(fileName, codecString string) (extension string, err error) {
	extension, _, err = GetFileType(codecString)
	if err != nil {
		return "", err
	}
	switch requested, playable := containersByExtension[strings.ToLower(filepath.Ext(fileName))], getPlayableExtension(codecString); requested {
	case "", extension:
		return extension, nil
	case playable:
		return playable, nil
	default:
		return "", protocol.Errorf(protocol.CodeBadRequest,
			"%s cannot be written as %s; use %s or %s", codec.FindName(codecString), requested, playable, extension)
	}
}

// getPlayableExtension names the container with sound that browsers play. They, and ffmpeg's own muxer, refuse VP8 in MP4.
func getPlayableExtension(codecString string) string {
	if codec.FindName(codecString) == codec.VP8 {
		return webm.Extension
	}
	return MP4Extension
}

const (
	// blockedPipeTimeout lets a slow reader take the rest of a frame after an interruption.
	blockedPipeTimeout = 2 * time.Second
	// maxEarlyAudioCount covers the time by which audio can precede a picture.
	maxEarlyAudioCount = 2 * protocol.MaxAudioFrameRate * int(protocol.MaxTrackSkew/time.Second)
)

// OutputFile is a command's video output. The file is created at the first picture,
// so a command that fails earlier leaves an existing file intact.
type OutputFile struct {
	// Path is a file name, which chooses the container, "-" for standard output, or "" to discard the frames.
	Path string
	// Interrupted, once closed, limits how long WriteFrame waits for the reader of a pipe. It may be nil.
	Interrupted <-chan struct{}
	// OnWarning, unless nil, is called once for each thing that the file cannot hold.
	OnWarning func(string)

	file *os.File
	// One of the writers is set from the first keyframe on, as is extension.
	extension               string
	webMWriter              *webm.Writer
	movieWriter             *isobmff.Writer
	writer                  *Writer
	firstConfig, lastConfig protocol.StreamConfig
	warnings                []string
	// earlyAudio has the latest audio frames that precede the first keyframe, which live audio can overtake.
	earlyAudio []protocol.Frame
	// isAbandoned is true if a write is still blocked, and so owns the fields above.
	isAbandoned bool
}

// WriteFrame appends frame, whose epoch has config. All epochs must use one codec.
func (o *OutputFile) WriteFrame(config protocol.StreamConfig, frame *protocol.Frame) error {
	if o.Path == "" {
		return nil
	}
	result := wait.StartCall(func() error { return o.appendFrame(config, frame) })
	select {
	case err := <-result:
		return err
	case <-o.Interrupted:
	}
	var timeout <-chan time.Time
	if info, err := os.Stat(o.Path); o.Path == "-" || err == nil && !info.Mode().IsRegular() {
		timeout = time.After(blockedPipeTimeout)
	}
	select {
	case err := <-result:
		return err
	case <-timeout:
		o.isAbandoned = true
		return errors.New("interrupted while the program at the other end of the pipe does not read")
	}
}

func (o *OutputFile) appendFrame(config protocol.StreamConfig, frame *protocol.Frame) error {
	if o.file != nil {
		return o.continueFile(config, frame)
	} else if frame.Kind == protocol.Audio {
		kept := protocol.Frame{FrameHeader: frame.FrameHeader, Payload: slices.Clone(frame.Payload)}
		o.earlyAudio = append(o.earlyAudio[max(len(o.earlyAudio)-maxEarlyAudioCount, 0):], kept)
		return nil
	}
	err := o.createWriter(config, frame)
	if err == nil {
		err = o.continueFile(config, frame)
	}
	for _, audio := range o.earlyAudio {
		if err == nil && audio.Epoch == frame.Epoch {
			err = o.continueFile(config, &audio)
		}
	}
	return err
}

func (o *OutputFile) continueFile(config protocol.StreamConfig, frame *protocol.Frame) error {
	if codec.FindName(config.Codec) != codec.FindName(o.firstConfig.Codec) {
		return fmt.Errorf("epoch %d changes the codec to %q, and a file holds only one codec",
			frame.Epoch, config.Codec)
	}
	if o.movieWriter != nil {
		if err := CheckSameDisplay(o.firstConfig, config); err != nil {
			return err
		}
		return o.movieWriter.WriteFrame(config, frame)
	}
	if config != o.lastConfig && o.OnWarning != nil {
		for _, warning := range ListFileWarnings(o.extension, config) {
			if !slices.Contains(o.warnings, warning) {
				o.warnings = append(o.warnings, warning)
				o.OnWarning(warning)
			}
		}
	}
	if o.lastConfig = config; o.webMWriter != nil {
		return o.webMWriter.WriteFrame(config, frame)
	}
	return o.writer.WriteFrame(frame)
}

// CheckSameDisplay returns an error unless the epoch with config can continue an MP4 track that began with first.
func CheckSameDisplay(first, config protocol.StreamConfig) error {
	// Players take the colors from the track if the bitstream has none, and Chromium always does so for VP9.
	firstColor, color := codec.Color(first.ColorSpace).Normalize(), codec.Color(config.ColorSpace).Normalize()
	isUnspecified := (firstColor == codec.Color{} || color == codec.Color{}) && codec.FindName(config.Codec) != codec.VP9
	if config.Display == first.Display && (color == firstColor || isUnspecified) {
		return nil
	}
	return protocol.Errorf(protocol.CodeBadRequest,
		"epoch %d changes the rotation, mirroring, aspect ratio or color space, of which an MP4 file has only one; "+
			"export each part with from and to", config.Epoch)
}

func (o *OutputFile) createWriter(config protocol.StreamConfig, keyframe *protocol.Frame) (err error) {
	o.firstConfig = config
	if o.extension, err = ChooseContainer(o.Path, config.Codec); err != nil {
		return err
	} else if o.extension == MP4Extension {
		o.movieWriter, err = isobmff.NewWriter(config, keyframe, o.createFile)
		return err
	}
	if _, err = o.createFile(); err == nil && o.extension == webm.Extension {
		o.webMWriter, err = webm.NewWriter(o.file, config, keyframe.Timestamp, keyframe.Timestamp)
	} else if err == nil {
		o.writer, err = NewWriter(o.file, config)
	}
	return err
}

func (o *OutputFile) createFile() (_ isobmff.File, err error) {
	if o.file = os.Stdout; o.Path != "-" {
		o.file, err = os.Create(o.Path)
	}
	return o.file, err
}

// Close completes and closes the file, if one was created.
func (o *OutputFile) Close() (err error) {
	if o.isAbandoned {
		return nil
	}
	if o.movieWriter != nil {
		err = o.movieWriter.Close()
	} else if o.webMWriter != nil {
		err = o.finishWebM()
	}
	if o.file == nil || o.file == os.Stdout {
		return err
	}
	return errors.Join(err, o.file.Close())
}

// finishWebM adds the cues and the duration, unless the file is a pipe.
func (o *OutputFile) finishWebM() error {
	if err := o.webMWriter.Flush(); err != nil {
		return err
	}
	if info, err := o.file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	header, trailer, err := o.webMWriter.EncodeIndex()
	if err == nil {
		_, err = o.file.Write(trailer)
	}
	if err == nil {
		_, err = o.file.WriteAt(header, 0)
	}
	return err
}
