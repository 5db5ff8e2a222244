package oracle

import "testing"

func TestTheTableJudgeRefusesStaleInventedAndExcludedRows(t *testing.T) {
	j, none := NewTableJudge(), Version{Deleted: true}
	old, owed, racing := Version{Time: 1, Value: "a"}, Version{Time: 2, Value: "b"}, Version{Time: 3, Value: "c"}
	for _, v := range []Version{old, owed, racing} {
		j.Sent("k", v)
	}
	j.Acknowledged("k", owed)
	j.Acknowledged("k", old)
	for got, isRight := range map[Version]bool{owed: true, racing: true, old: false, none: false, {Time: 3, Value: "b"}: false} {
		if err := j.Judge("k", j.Owed("k", 0), got, 0); (err == nil) != isRight {
			t.Errorf("%+v gets the verdict %v", got, err)
		}
	}
	if j.Judge("k", owed, racing, racing.Time) == nil || j.Judge("k", j.Owed("k", owed.Time), owed, owed.Time) == nil {
		t.Error("a check may see the event that it excludes")
	}
}
