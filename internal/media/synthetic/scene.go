package synthetic

import (
	"image"
	"image/color"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	maxRacerCount = 4
	// A racer advances racerSpeed pixels per frame, and oscillates by surgeDistance
	// pixels at surgeFrequency radians per frame. Racers never come within three
	// tiles of each other.
	racerSpeed     = 5
	surgeDistance  = 100
	surgeFrequency = 0.02
	// maxRacerStep bounds a racer's progress from a reference, two frames earlier at full speed.
	maxRacerStep = 2*(racerSpeed+surgeDistance*surgeFrequency) + 1
	clockLength  = len("00:00")
)

// scene is one encoder's animation. It is immutable.
type scene struct {
	*arena
	clockTiles image.Rectangle
	phases     [maxRacerCount]float64
	// speed scales the racers' time.
	speed float64
}

// sceneState is everything that differs between two pictures of a scene.
type sceneState struct {
	positions [maxRacerCount]image.Point
	clock     [clockLength]byte
}

func newScene(arena *arena, random *rand.Rand) scene {
	s := scene{arena: arena, speed: 1, clockTiles: arena.getTextTiles(clockLength, arena.clockRow)}
	for racer := range s.phases {
		s.phases[racer] = 2 * math.Pi * random.Float64()
	}
	return s
}

func (s *scene) computeState(frameIndex int) sceneState {
	minutes, seconds := byte(frameIndex/FrameRate/60%100), byte(frameIndex/FrameRate%60)
	state := sceneState{clock: [...]byte{'0' + minutes/10, '0' + minutes%10, ':', '0' + seconds/10, '0' + seconds%10}}
	raceTime := s.speed * float64(frameIndex)
	for racer := range s.racerCount {
		surge := int(surgeDistance * (1 + math.Sin(s.phases[racer]+surgeFrequency*raceTime)))
		state.positions[racer] = s.path[(racer*len(s.path)/s.racerCount+int(racerSpeed*raceTime)+surge)%len(s.path)]
	}
	return state
}

// getTileColor returns the color of tile without racers.
func (s *scene) getTileColor(state *sceneState, tile image.Point) color.YCbCr {
	if isTextTile(state.clock[:], s.clockTiles, tile) {
		return clockColor
	}
	return s.tiles[tile.Y*s.columnCount+tile.X]
}

// tileSamples holds a tile's Y, Cb and Cr planes, in the order of an I_PCM macroblock.
type tileSamples [tileSize * tileSize * 3 / 2]byte

// drawTile draws tile into samples and returns them as an image at the tile's position.
func (s *scene) drawTile(samples *tileSamples, state *sceneState, tile image.Point) image.YCbCr {
	const lumaSize, chromaSize = tileSize * tileSize, tileSize * tileSize / 4
	picture := image.YCbCr{
		Y: samples[:lumaSize], Cb: samples[lumaSize : lumaSize+chromaSize], Cr: samples[lumaSize+chromaSize:],
		YStride: tileSize, CStride: tileSize / 2, SubsampleRatio: image.YCbCrSubsampleRatio420,
		Rect: image.Rect(0, 0, tileSize, tileSize).Add(tile.Mul(tileSize)),
	}
	background := s.getTileColor(state, tile)
	fillPlane(picture.Y, background.Y)
	fillPlane(picture.Cb, background.Cb)
	fillPlane(picture.Cr, background.Cr)
	for racer, sprite := range s.sprites {
		translated := *sprite
		translated.Rect = sprite.Rect.Add(state.positions[racer])
		copyOverlap(&picture, &translated)
	}
	return picture
}

func fillPlane(plane []byte, value byte) {
	plane[0] = value
	for length := 1; length < len(plane); length *= 2 {
		copy(plane[length:], plane[:length])
	}
}

// copyOverlap copies the intersection of two 4:2:0 images with even bounds.
func copyOverlap(destination, source *image.YCbCr) {
	overlap := destination.Rect.Intersect(source.Rect)
	if overlap.Empty() {
		return
	}
	x, y, size := overlap.Min.X, overlap.Min.Y, overlap.Size()
	destinationLuma := destination.Y[destination.YOffset(x, y):]
	sourceLuma := source.Y[source.YOffset(x, y):]
	copyRows(destinationLuma, sourceLuma, destination.YStride, source.YStride, size)
	destinationOffset, sourceOffset := destination.COffset(x, y), source.COffset(x, y)
	copyRows(destination.Cb[destinationOffset:], source.Cb[sourceOffset:],
		destination.CStride, source.CStride, size.Div(2))
	copyRows(destination.Cr[destinationOffset:], source.Cr[sourceOffset:],
		destination.CStride, source.CStride, size.Div(2))
}

func copyRows(destination, source []byte, destinationStride, sourceStride int, size image.Point) {
	for row := range size.Y {
		copy(destination[row*destinationStride:], source[row*sourceStride:][:size.X])
	}
}

// RenderPicture returns exactly what a decoder outputs for the frame with the given sequence, in I420
// layout (the Y plane, then Cb, then Cr). With audio, sequence counts only the pictures.
func (e *Encoder) RenderPicture(sequence uint32) []byte {
	state := e.scene.computeState(max(0, int(sequence)-1))
	picture := image.NewYCbCr(e.scene.getBounds(), image.YCbCrSubsampleRatio420)
	var samples tileSamples
	for tile := range iteratePoints(image.Rect(0, 0, e.scene.columnCount, e.scene.rowCount)) {
		tilePicture := e.scene.drawTile(&samples, &state, tile)
		copyOverlap(picture, &tilePicture)
	}
	return slices.Concat(picture.Y, picture.Cb, picture.Cr)
}

// iteratePoints yields the points of bounds in raster order.
func iteratePoints(bounds image.Rectangle) iter.Seq[image.Point] {
	return func(yield func(image.Point) bool) {
		for y := bounds.Min.Y; y < bounds.Max.Y; y++ {
			for x := bounds.Min.X; x < bounds.Max.X; x++ {
				if !yield(image.Pt(x, y)) {
					return
				}
			}
		}
	}
}
