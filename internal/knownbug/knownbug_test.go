package knownbug

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAMarkedTestMustFailWithItsSymptom(t *testing.T) {
	sure := bug{id: "A1", symptom: regexp.MustCompile("a point is lost")}
	byChance := sure
	byChance.byChance = true

	for _, b := range []bug{sure, byChance} {
		assert.NoError(t, b.judge(true, "x_test.go:7: a point is lost"))
		assert.ErrorContains(t, b.judge(true, "the node did not start"), "something else is wrong")
		assert.ErrorContains(t, b.judge(true, "WARNING: DATA RACE\na point is lost"), "data race")
	}
	assert.ErrorContains(t, sure.judge(false, "PASS"), "no longer shows bug A1")
	assert.NoError(t, byChance.judge(false, "PASS"))
}

func TestAMarkAbsorbsAFailureOrACrash(t *testing.T) {
	t.Run("a failure (in a name that needs quoting)", func(t *testing.T) {
		if Open(t, "A1", "a point is lost") {
			return
		}
		t.Error("a point is lost")
	})
	t.Run("a crash", func(t *testing.T) {
		if Open(t, "A2", "panic: out of range") {
			return
		}
		panic("out of range")
	})
	t.Run("a pass by chance", func(t *testing.T) {
		if OpenByChance(t, "A3", "never printed") {
			return
		}
		assert.NotEmpty(t, os.Getenv(showVariable), "the test's body ran outside the child process")
	})
}
