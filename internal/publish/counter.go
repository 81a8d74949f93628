package publish

import (
	"context"
	"sync"
	"time"
)

// frameCounter counts the frames that a Session has published, and their acknowledgements.
type frameCounter struct {
	frameCount int // owned by the goroutine that writes frames

	mutex                sync.Mutex
	savedCount, gapCount int
}

func (c *frameCounter) addAcknowledged(savedCount, gapCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.savedCount, c.gapCount = c.savedCount+savedCount, c.gapCount+gapCount
}

func (c *frameCounter) getSavedCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.savedCount
}

// waitForAcknowledgements returns true when every frame is saved or in a gap, or false when ctx ends.
func (c *frameCounter) waitForAcknowledgements(ctx context.Context) (isComplete bool) {
	const pollInterval = 10 * time.Millisecond
	for ; !isComplete && ctx.Err() == nil; time.Sleep(pollInterval) {
		c.mutex.Lock()
		isComplete = c.savedCount+c.gapCount >= c.frameCount
		c.mutex.Unlock()
	}
	return isComplete
}

// closeEpoch stops waiting for the frames that a closed publisher has left unacknowledged.
func (c *frameCounter) closeEpoch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.gapCount = c.frameCount - c.savedCount
}
