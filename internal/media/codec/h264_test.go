package codec_test

import (
	"slices"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestSEIFollowsTheParameterSetsOfAKeyframe(t *testing.T) {
	encoder := testenv.Must(synthetic.NewEncoder(synthetic.DefaultConfig("final")))(t)
	unitsByType := map[byte][]byte{}
	for _, unit := range avc.ExtractNalusFromByteStream(encoder.Encode(0).Payload) {
		unitsByType[nal.GetType(unit)] = unit
	}
	sps, pps, slice := unitsByType[nal.TypeSPS], unitsByType[nal.TypePPS], unitsByType[nal.TypeIDRSlice]
	delimiter := []byte{nal.TypeDelimiter, 0xf0}
	bufferingPeriod, pictureTiming := []byte{nal.TypeSEI, 0, 1, 0xc0, 0x80}, []byte{nal.TypeSEI, 1, 1, 0x04, 0x80}
	expected := [][]byte{delimiter, sps, pps, bufferingPeriod, pictureTiming, slice}
	for _, units := range [][][]byte{expected, {delimiter, bufferingPeriod, pictureTiming, sps, pps, slice}} {
		frame := testenv.Must(codec.NewParser(codec.H264).ParseFrame(nal.JoinUnits(units)))(t)
		if actual := avc.ExtractNalusFromByteStream(frame.Payload); !slices.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("the units start with %.3x; expected %.3x", actual, expected)
		}
	}
}
