package lately

import (
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// Decision is a named check that has ended, for Config.OnDecision. It shares its memory with the call, so it is valid only until
// that function returns.
type Decision struct {
	Check  Check
	Result CheckResult
	Err    error // what the call returns

	schema *schema.Schema
}

// AppendJSON appends the line that a gateway would log, with its line feed. It leaves out the fields that the schema doesn't declare.
func (d *Decision) AppendJSON(dst []byte) []byte {
	line := apijson.Decision{Check: as[*api.Check](&d.Check), Checked: as[*api.CheckResult](&d.Result), Schema: d.schema}
	if failure, failed := d.Err.(*Error); failed { //nolint:errorlint // the client doesn't wrap its own errors
		line.Err = as[*api.Error](failure)
	}
	return apijson.AppendDecision(dst, &line)
}

func (c *Client) reportsOn(check *Check) bool { return c.onDecision != nil && check.Name != "" }

func (c *Client) report(check Check, result CheckResult, err error) {
	c.onDecision(&Decision{check, result, err, c.transport.Schema()})
}

// reportingTo returns a callback that reports a check before it calls done, which may reuse the check's event.
func (c *Client) reportingTo(done func(CheckResult, error), check Check) func(CheckResult, error) {
	return func(result CheckResult, err error) {
		c.report(check, result, err)
		done(result, err)
	}
}
