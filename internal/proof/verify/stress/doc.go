// Package stress holds tests that mistreat real processes: with garbage, slow
// and vanished clients, overload, a full memory and a full disk. Ordinary
// traffic runs beside each, and is judged against the promises.
package stress
