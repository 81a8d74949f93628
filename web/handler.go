// Package web serves the browser player, the canvas publisher and the pages.
// docs/browser.md describes them.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"net/http"
	"path"
	"time"
)

//go:embed static
var staticFiles embed.FS

// contentSecurityPolicy allows no inline or third-party code. WebSockets may go to
// any host, because relays and origins join the cluster after a page has loaded.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; worker-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self' ws: wss:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// contentTypes does not depend on the host's MIME database: browsers refuse a module of another type.
var contentTypes = map[string]string{
	".css":  "text/css; charset=utf-8",
	".html": "text/html; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// Handler serves the embedded files. A path without an extension names a page.
func Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", serveFile)
	return mux
}

func serveFile(w http.ResponseWriter, request *http.Request) {
	name := request.URL.Path
	if name == "/" {
		name = "/index"
	}
	if path.Ext(name) == "" {
		name += ".html"
	}
	content, err := staticFiles.ReadFile("static" + name)
	if err != nil {
		http.NotFound(w, request)
		return
	}
	header := w.Header()
	header.Set("Content-Type", contentTypes[path.Ext(name)])
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Referrer-Policy", "same-origin")
	// Browsers revalidate each file, so an upgrade leaves no old module in their caches.
	header.Set("Cache-Control", "no-cache")
	header.Set("ETag", fmt.Sprintf(`"%.12x"`, sha256.Sum256(content)))
	http.ServeContent(w, request, name, time.Time{}, bytes.NewReader(content))
}
