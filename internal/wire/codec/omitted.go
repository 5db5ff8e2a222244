package codec

import "bytes"

// From RulesV6 on, an update names the objects that lack some of its event, because a value that they need can't be computed. The shard
// marks those as it saves the update. Their mask follows the last input, ahead of any EarlierFingerprints:
//
//	CellName | mask | the mask's length 1 | the last 8 bytes of the ID hash
//
// No command has a CellName, so the mask can't pass for more cells of an item. The keyed hash keeps an input from passing for a mask.

func omittedMark(body []byte) []byte { return body[IDHashBytes-8 : IDHashBytes] }

func appendOmitted(dst, id, mask []byte) []byte {
	dst = append(append(dst, CellName), mask...)
	return append(append(dst, byte(len(mask))), omittedMark(id)...)
}

// CutOmitted splits a body that has no earlier fingerprints into its start, up to the last input, and the mask of its omitted objects.
func CutOmitted(body []byte) (start, mask []byte) {
	end := len(body) - 9
	if end <= IDBytes || !bytes.HasSuffix(body, omittedMark(body)) {
		return body, nil
	}
	at := end - int(body[end]) - 1
	if at < IDBytes || body[at] != CellName {
		return body, nil
	}
	return body[:at], body[at+1 : end]
}

// OmitsObjects reports whether a command has an update that names omitted objects.
func OmitsObjects(command []byte) bool {
	var batch Batch
	if !batch.Open(command) {
		return false
	}
	for range batch.Count {
		_, body, _ := batch.Next()
		body, _ = CutEarlier(body)
		if _, mask := CutOmitted(body); mask != nil {
			return true
		}
	}
	return false
}
