package knownbug

import "testing"

type errorRecorder struct {
	testing.TB
	hasError bool
}

func (r *errorRecorder) Errorf(string, ...any) { r.hasError = true }
func (r *errorRecorder) Logf(string, ...any)   {}

func TestOnlyTheSymptomIsTolerated(t *testing.T) {
	deterministic := Bug{ID: "X1", Symptom: "^late"}
	timingDependent := Bug{ID: "X1", Symptom: "^late", IsTimingDependent: true}
	for name, test := range map[string]struct {
		bug          Bug
		failures     []string
		expectsError bool
	}{
		"symptom":                         {deterministic, []string{"late 1", "late 2"}, false},
		"no failure":                      {deterministic, nil, true},
		"symptom and another failure":     {deterministic, []string{"late 1", "corrupt"}, true},
		"timing-dependent symptom":        {timingDependent, []string{"late 1"}, false},
		"timing-dependent pass":           {timingDependent, nil, false},
		"timing-dependent, other failure": {timingDependent, []string{"corrupt"}, true},
		"no symptom":                      {Bug{ID: "X1"}, []string{"late 1"}, true},
		"no ID":                           {Bug{Symptom: "^late"}, []string{"late 1"}, true},
	} {
		recorder := &errorRecorder{TB: t}
		if test.bug.ExpectFailures(recorder, test.failures); recorder.hasError != test.expectsError {
			t.Errorf("%s: hasError = %t, expected %t", name, recorder.hasError, test.expectsError)
		}
	}
}
