package membership

import "fmt"

// CheckTokenKeys fails while a coordinator answers that this node lacks a token key that clients use.
func (a *Agent) CheckTokenKeys() error {
	a.keyMutex.Lock()
	defer a.keyMutex.Unlock()
	return a.findMissingKeys()
}

func (a *Agent) findMissingKeys() error {
	for _, link := range a.links {
		if len(link.missingKeys) > 0 {
			return fmt.Errorf("token.pub is outdated: it lacks the token keys %v, which coordinator %s accepts", link.missingKeys, link.url)
		}
	}
	return nil
}

func (a *Agent) setMissingKeys(link *coordinatorLink, keyIDs []string) {
	a.keyMutex.Lock()
	defer a.keyMutex.Unlock()
	previous := a.findMissingKeys()
	link.missingKeys = keyIDs
	if err := a.findMissingKeys(); err != nil && previous == nil {
		a.logger.Error("this node is not ready, because it cannot verify clients' tokens", "error", err)
	} else if err == nil && previous != nil {
		a.logger.Info("no coordinator reports a missing token key any more")
	}
}
