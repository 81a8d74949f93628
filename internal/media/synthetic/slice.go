package synthetic

import (
	"image"
	"image/color"
	"slices"

	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/protocol"
)

// sliceEncoder codes each picture of a scene as one slice. Only keyframes contain
// the racers' pixels; other frames move them by motion compensation, so one
// missing reference makes every later picture of the GOP wrong.
type sliceEncoder struct {
	*frameBuffers
	hasThirdLayer bool
	// reference is the picture that the current slice predicts from, and baseState that of the latest base frame.
	reference, baseState sceneState
	frameNumber          uint8 // wraps at frameNumberBits
	idrID                uint16
}

// encodeSlice returns a NAL unit that the next call overwrites.
func (e *sliceEncoder) encodeSlice(scene *scene, kind protocol.FrameKind, frameIndex int) []byte {
	state := scene.computeState(frameIndex)
	var referenceIDC, unitType byte = 0, nal.TypeSlice
	if kind == protocol.Keyframe {
		e.frameNumber, e.idrID, unitType = 0, e.idrID+1, nal.TypeIDRSlice
	}
	if kind != protocol.T2 {
		e.reference = e.baseState
	}
	isReference := kind.IsBase() || kind == protocol.T1 && e.hasThirdLayer
	e.writeSliceHeader(kind, isReference)
	if kind == protocol.Keyframe {
		e.writeIntraPicture(scene, &state)
	} else {
		e.writeInterPicture(scene, &state)
	}
	if isReference {
		e.reference, e.frameNumber, referenceIDC = state, e.frameNumber+1, 1
	}
	if kind.IsBase() {
		e.baseState, referenceIDC = state, 3
	}
	e.unit = e.writer.AppendUnit(e.unit[:0], referenceIDC, unitType)
	return e.unit
}

// writeIntraPicture codes racers as I_PCM, and predicts every other tile from a
// flat neighbor. There always is one, because racers cover separate rectangles
// that touch no edge of the picture.
func (e *sliceEncoder) writeIntraPicture(scene *scene, state *sceneState) {
	isPCM := make([]bool, len(scene.tiles))
	for _, position := range state.positions[:scene.racerCount] {
		for tile := range iteratePoints(scene.getRacerTiles(position)) {
			isPCM[tile.Y*scene.columnCount+tile.X] = true
		}
	}
	var samples tileSamples
	var leftColor color.YCbCr
	for tile := range iteratePoints(image.Rect(0, 0, scene.columnCount, scene.rowCount)) {
		address := tile.Y*scene.columnCount + tile.X
		if isPCM[address] {
			scene.drawTile(&samples, state, tile)
			e.writer.WriteUnsigned(pcmType)
			e.writer.WriteAligned(samples[:])
			continue
		}
		leftPCM, topPCM := tile.X > 0 && isPCM[address-1], tile.Y > 0 && isPCM[address-scene.columnCount]
		leftFlat, topFlat := tile.X > 0 && !leftPCM, tile.Y > 0 && !topPCM
		block := flatMacroblock{color: scene.getTileColor(state, tile), besidePCM: leftPCM || topPCM}
		switch {
		case leftFlat && (leftColor == block.color || !topFlat):
			block.mode, block.predicted = horizontalMode, leftColor
		case topFlat:
			block.mode, block.predicted = verticalMode, scene.getTileColor(state, image.Pt(tile.X, tile.Y-1))
		default:
			block.mode, block.predicted = dcMode, color.YCbCr{Y: 128, Cb: 128, Cr: 128}
		}
		writeFlatMacroblock(&e.writer, &block)
		leftColor = block.color
	}
}

// region is a rectangle of tiles that differs from the reference.
type region struct {
	tiles   image.Rectangle
	vector  image.Point // from a racer to its position in the reference, in pixels
	isClock bool
}

func (e *sliceEncoder) appendRegions(regions []region, scene *scene, state *sceneState) []region {
	for racer, position := range state.positions[:scene.racerCount] {
		previous := e.reference.positions[racer]
		tiles := scene.getRacerTiles(position).Union(scene.getRacerTiles(previous))
		regions = append(regions, region{tiles: tiles, vector: previous.Sub(position)})
	}
	if state.clock != e.reference.clock {
		regions = append(regions, region{tiles: scene.clockTiles, isClock: true})
	}
	slices.SortFunc(regions, func(a, b region) int { return a.tiles.Min.X - b.tiles.Min.X })
	return regions
}

// writeInterPicture skips every tile outside the regions. Regions are never
// adjacent, so the vector that a decoder infers for a skipped tile is zero.
func (e *sliceEncoder) writeInterPicture(scene *scene, state *sceneState) {
	regions := e.appendRegions(make([]region, 0, maxRacerCount+1), scene, state)
	nextAddress := 0
	for row := range scene.rowCount {
		for index := range regions {
			region := &regions[index]
			for tile := image.Pt(region.tiles.Min.X, row); tile.In(region.tiles); tile.X++ {
				address := row*scene.columnCount + tile.X
				e.writer.WriteUnsigned(address - nextAddress) // mb_skip_run
				nextAddress = address + 1
				if region.isClock {
					e.writeClockTile(scene, state, tile)
				} else {
					e.writeRacerTile(region, tile)
				}
			}
		}
	}
	e.writer.WriteUnsigned(len(scene.tiles) - nextAddress)
}

func (e *sliceEncoder) writeClockTile(scene *scene, state *sceneState, tile image.Point) {
	writeFlatMacroblock(&e.writer, &flatMacroblock{
		color:      scene.getTileColor(state, tile),
		mode:       horizontalMode,
		predicted:  scene.getTileColor(state, image.Pt(tile.X-1, tile.Y)),
		typeOffset: intraTypeOffset,
	})
}

// writeRacerTile codes the region's vector as a difference from the median of the
// left, top and top right neighbors' vectors, each of which is that vector or zero.
func (e *sliceEncoder) writeRacerTile(region *region, tile image.Point) {
	difference := region.vector.Mul(4) // in quarter samples
	if tile.Y > region.tiles.Min.Y && region.tiles.Dx() > 1 {
		difference = image.Point{}
	}
	e.writer.WriteUnsigned(interType)
	e.writer.WriteSigned(difference.X)
	e.writer.WriteSigned(difference.Y)
	e.writer.WriteUnsigned(0) // coded_block_pattern: no residual
}
