package eventloop

import "errors"

func readCPUSeconds() (cpuSeconds, error) { return cpuSeconds{}, errors.ErrUnsupported }
