package synthetic

import (
	"image"
	"image/color"
	"math"
	"math/rand/v2"
	"sync"
)

// tileSize is the side of a macroblock in pixels. The background has one color per tile.
const tileSize = 16

var (
	trackColor   = convertColor(0x1b2238, 1)
	islandColor  = convertColor(0x14584c, 1)
	curbColor    = convertColor(0x2fbf9b, 1)
	wallColor    = convertColor(0x6c7bf0, 1)
	titleColor   = convertColor(0xffd166, 1)
	clockColor   = convertColor(0xf2f7ff, 1)
	standColors  = [2]color.YCbCr{convertColor(0x262a52, 1), convertColor(0x1e2143, 1)}
	racerPalette = [maxRacerCount]int{0xff5a6e, 0x45c4ff, 0xffc53d, 0x8ce563}
)

// layout gives an arena's dimensions. The track's center line is the set of
// points at trackRadius from a horizontal segment in the middle of the picture.
type layout struct {
	columnCount, rowCount int
	trackRadius           float64 // in tiles
	racerCount            int
	racerSize             int // in pixels, even
	titleRow, clockRow    int // 0 omits the text
}

// arena is the immutable part of a scene, shared by all encoders.
type arena struct {
	layout
	tiles   []color.YCbCr // in raster order
	path    []image.Point // a racer's top left corner, at each pixel of one lap
	sprites []*image.YCbCr
}

// arenas is ordered from the largest. keyframeSize bounds an unpadded keyframe.
var arenas = []struct {
	keyframeSize int
	getArena     func() *arena
}{
	{23_000, sync.OnceValue(layout{
		columnCount: 80, rowCount: 45, trackRadius: 12, racerCount: 4, racerSize: 34, titleRow: 16, clockRow: 24,
	}.buildArena)},
	{5_600, sync.OnceValue(layout{
		columnCount: 40, rowCount: 23, trackRadius: 7.75, racerCount: 2, racerSize: 18, clockRow: 9,
	}.buildArena)},
	{2_300, sync.OnceValue(layout{
		columnCount: 20, rowCount: 12, trackRadius: 3.5, racerCount: 1, racerSize: 12,
	}.buildArena)},
}

func selectArena(keyframeBudget int) *arena {
	index := 0
	for index < len(arenas)-1 && arenas[index].keyframeSize > keyframeBudget {
		index++
	}
	return arenas[index].getArena()
}

func (l layout) getBounds() image.Rectangle {
	return image.Rect(0, 0, l.columnCount*tileSize, l.rowCount*tileSize)
}

func (l layout) buildArena() *arena {
	a := &arena{layout: l, path: l.buildPath()}
	for _, rgb := range racerPalette[:l.racerCount] {
		a.sprites = append(a.sprites, drawSprite(l.racerSize, rgb))
	}
	random := rand.New(rand.NewPCG(1, 1))
	for address, distance := range a.measurePathDistances() {
		a.tiles = append(a.tiles, l.selectTileColor(address%l.columnCount, address/l.columnCount, distance, random))
	}
	return a
}

// buildPath rounds to even coordinates, so that motion vectors address whole chroma samples.
func (l layout) buildPath() []image.Point {
	radius, straightLength := l.trackRadius*tileSize, float64(l.columnCount-l.rowCount)*tileSize
	halfLap := int(straightLength + math.Pi*radius)
	center := l.getBounds().Max.Sub(image.Pt(l.racerSize, l.racerSize)).Div(2)
	roundToEven := func(origin int, offset float64) int { return 2 * int(math.Round((float64(origin)+offset)/2)) }
	path := make([]image.Point, 2*halfLap)
	for distance := range halfLap {
		angle := max(0, float64(distance)-straightLength) / radius
		x := min(float64(distance), straightLength) - straightLength/2 + radius*math.Sin(angle)
		y := radius * math.Cos(angle)
		path[distance] = image.Pt(roundToEven(center.X, x), roundToEven(center.Y, y))
		path[halfLap+distance] = image.Pt(roundToEven(center.X, -x), roundToEven(center.Y, -y))
	}
	return path
}

// Distances in tiles from the nearest tile that a racer can cover. Motion
// compensation reads up to one tile beyond a racer, so those tiles are track too.
const (
	trackDistance  = 1
	borderDistance = 2
	farDistance    = 3
)

// measurePathDistances returns each tile's distance, at most farDistance.
func (a *arena) measurePathDistances() []int {
	distances := make([]int, a.columnCount*a.rowCount)
	for address := range distances {
		distances[address] = farDistance
	}
	for _, distance := range []int{borderDistance, trackDistance} {
		for index, position := range a.path {
			tiles := a.getRacerTiles(position).Union(a.getRacerTiles(a.path[(index+maxRacerStep)%len(a.path)]))
			arenaBounds := image.Rect(0, 0, a.columnCount, a.rowCount)
			for tile := range iteratePoints(tiles.Inset(-distance).Intersect(arenaBounds)) {
				distances[tile.Y*a.columnCount+tile.X] = distance
			}
		}
	}
	return distances
}

// getRacerTiles returns the tiles that a racer at position covers.
func (a *arena) getRacerTiles(position image.Point) image.Rectangle {
	extent := a.racerSize + tileSize - 1
	return image.Rectangle{Min: position.Div(tileSize), Max: position.Add(image.Pt(extent, extent)).Div(tileSize)}
}

func (l layout) selectTileColor(column, row, pathDistance int, random *rand.Rand) color.YCbCr {
	const title, spectatorShare = "TUVALO", 0.14
	x := math.Abs(float64(2*column+1-l.columnCount)) - float64(l.columnCount-l.rowCount)
	radius := math.Hypot(max(0, x), float64(2*row+1-l.rowCount)) / 2
	inside := radius < l.trackRadius
	switch {
	case pathDistance == trackDistance:
		return trackColor
	case pathDistance == borderDistance && inside:
		return curbColor
	case pathDistance == borderDistance:
		return wallColor
	case isTextTile([]byte(title), l.getTextTiles(len(title), l.titleRow), image.Pt(column, row)):
		return titleColor
	case inside:
		return islandColor
	case random.Float64() < spectatorShare:
		return convertColor(racerPalette[random.IntN(maxRacerCount)], 0.45)
	}
	return standColors[int(radius/2)%2]
}

// drawSprite returns a shaded sphere on trackColor.
func drawSprite(size, rgb int) *image.YCbCr {
	sprite := image.NewYCbCr(image.Rect(0, 0, size, size), image.YCbCrSubsampleRatio420)
	radius := float64(size) / 2
	for pixel := range iteratePoints(sprite.Rect) {
		x, y := (float64(pixel.X)+0.5)/radius-1, (float64(pixel.Y)+0.5)/radius-1
		opacity := max(0, min(1, (1-math.Hypot(x, y))*radius))
		shade := convertColor(rgb, 1.35-0.6*math.Hypot(x+0.35, y+0.35))
		blendSample := func(background, foreground uint8) uint8 {
			return uint8(math.Round(float64(background)*(1-opacity) + float64(foreground)*opacity))
		}
		chromaOffset := sprite.COffset(pixel.X, pixel.Y)
		sprite.Y[sprite.YOffset(pixel.X, pixel.Y)] = blendSample(trackColor.Y, shade.Y)
		sprite.Cb[chromaOffset] = blendSample(trackColor.Cb, shade.Cb)
		sprite.Cr[chromaOffset] = blendSample(trackColor.Cr, shade.Cr)
	}
	return sprite
}

// convertColor converts 0xRRGGBB, multiplied by brightness, to limited-range BT.709.
func convertColor(rgb int, brightness float64) color.YCbCr {
	getChannel := func(shift int) float64 { return min(1, float64(rgb>>shift&0xff)/255*brightness) }
	red, green, blue := getChannel(16), getChannel(8), getChannel(0)
	luma := 0.2126*red + 0.7152*green + 0.0722*blue
	return color.YCbCr{
		Y:  uint8(16.5 + 219*luma),
		Cb: uint8(128.5 + 224*(blue-luma)/1.8556),
		Cr: uint8(128.5 + 224*(red-luma)/1.5748),
	}
}

// A glyph is 3 by 5 tiles, with one octal digit per row.
const glyphPitch, glyphHeight = 4, 5

var glyphs = [128]uint16{
	'0': 0o75557, '1': 0o26227, '2': 0o71747, '3': 0o71717, '4': 0o55711,
	'5': 0o74717, '6': 0o74757, '7': 0o71111, '8': 0o75757, '9': 0o75717, ':': 0o02020,
	'T': 0o72222, 'U': 0o55557, 'V': 0o55552, 'A': 0o25755, 'L': 0o44447, 'O': 0o75557,
}

// getTextTiles returns the tiles of a centered line of text, or none if row is 0.
func (l layout) getTextTiles(length, row int) image.Rectangle {
	if row == 0 {
		return image.Rectangle{}
	}
	width := length*glyphPitch - 1
	column := (l.columnCount - width + 1) / 2
	return image.Rect(column, row, column+width, row+glyphHeight)
}

// isTextTile reports whether text, drawn in bounds, covers tile.
func isTextTile(text []byte, bounds image.Rectangle, tile image.Point) bool {
	if !tile.In(bounds) {
		return false
	}
	offset := tile.Sub(bounds.Min)
	rowBits := glyphs[text[offset.X/glyphPitch]] >> (3 * (glyphHeight - 1 - offset.Y))
	return rowBits&(0b100>>(offset.X%glyphPitch)) != 0
}
