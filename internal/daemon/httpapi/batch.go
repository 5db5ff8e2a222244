package httpapi

import (
	"context"
	"unsafe"

	"github.com/latelydb/lately/internal/wire/api"
)

func (x *exchange) batch() *api.Error {
	request, err := x.buffers.DecodeBatch(x.body)
	if err != nil {
		return err
	}
	if check := x.client.Schema().Check(request.Name); check != nil {
		if err := x.holdDecoded(len(request.Events)*len(check.Values)*int(unsafe.Sizeof(api.Answer{})), false); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(x.ctx, x.timeLeft(request.Timeout))
	defer cancel()
	results, failure := x.client.CheckBatch(ctx, request.Batch, x.holdAnswer)
	if failure != nil {
		return asError(failure)
	}
	for i := range results {
		if err := denialAmong(results[i].Answers); err != nil {
			return err
		}
	}
	x.offerColumns(results...)
	x.out.BatchResults(results)
	x.finish()
	for i := range results {
		x.logDecision(&api.Check{Name: request.Name, Event: &request.Events[i], Save: api.SaveNo}, &results[i], nil)
	}
	return nil
}
