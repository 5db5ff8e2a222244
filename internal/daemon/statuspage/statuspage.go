// Package statuspage is the web page that every node serves at "/". Its files hold no data and need no token: the
// script fetches what it shows from the HTTP interface, with the token that the user types.
package statuspage

import (
	"embed"
	"net/http"
)

//go:embed assets
var assets embed.FS

var files = map[string]string{
	"/":           "assets/index.html",
	"/page.css":   "assets/page.css",
	"/page.js":    "assets/page.js",
	"/common.js":  "assets/common.js",
	"/cluster.js": "assets/cluster.js",
	"/hottest.js": "assets/hottest.js",
	"/ask.js":     "assets/ask.js",
	"/check.js":   "assets/check.js",
}

// The page shows keys, which anyone who can send an event chooses. Trusted types make the browser refuse any string
// that is used as markup, so a slip in the script fails instead of running a key.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Handler serves the page. Mount it at "/".
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, found := files[r.URL.Path]
		if !found || (r.Method != http.MethodGet && r.Method != http.MethodHead) {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		http.ServeFileFS(w, r, assets, name)
	})
}
