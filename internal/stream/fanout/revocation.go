package fanout

import "time"

// CloseRevokedViewers closes the viewers and standbys for which Environment.CheckSubject now fails. It returns at once.
func (e *Engine) CloseRevokedViewers() {
	for _, l := range e.pool.loops {
		l.table.postTask(func(now time.Duration) {
			for index := range l.table.slots {
				l.table.checkSubject(now, slotIndex(index))
			}
		})
	}
}

// checkSubject makes the slot's session close in its next run if its subject is revoked. A table also
// calls it for a new session, whose handshake may have been authorized before CloseRevokedViewers.
func (t *sessionTable) checkSubject(now time.Duration, index slotIndex) {
	if s := t.slots[index].session; s != nil && s.subject != "" && s.engine.checkSubject(s.subject) != nil {
		s.isSubjectRevoked = true
		t.queue.push(now, index, priorityUrgent)
	}
}

func (s *session) closeIfRevoked(now time.Duration) {
	s.isSubjectRevoked = false
	if err := s.engine.checkSubject(s.subject); err != nil && s.phase < phaseClosing {
		s.closeWithError(now, closedRevoked, err)
	}
}
