// Package web serves the browser player, the canvas publisher and the pages.
// docs/browser.md describes them.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"
)

//go:embed static templates
var files embed.FS

// contentSecurityPolicy allows no inline or third-party code. WebSockets may go to
// any host, because relays and origins join the cluster after a page has loaded.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; worker-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self' http: https: ws: wss:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// contentTypes does not depend on the host's MIME database: browsers refuse a module of another type.
var contentTypes = map[string]string{
	".css":  "text/css; charset=utf-8",
	".html": "text/html; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// page is rendered from templates/NAME.html and run by static/pages/NAME.js.
type page struct{ Path, Name, Title string }

var (
	navigationPages = []page{
		{"/", "matches", "Matches"},
		{"/compare", "compare", "Slow link"},
		{"/publish", "publish", "Publish"},
		{"/cluster", "cluster", "Cluster"},
	}
	matchPages = []page{{"/watch", "watch", "Watch"}, {"/replay", "replay", "Replay"}}
)

// Handler serves the pages and the files under static. No response depends on the
// request's query or credentials.
func Handler() http.Handler {
	mux := http.NewServeMux()
	if err := errors.Join(registerPages(mux), registerStaticFiles(mux)); err != nil {
		panic(fmt.Sprintf("web: embedded files are invalid: %v", err))
	}
	return mux
}

func registerPages(mux *http.ServeMux) error {
	for _, current := range slices.Concat(navigationPages, matchPages) {
		layout, err := template.ParseFS(files, "templates/layout.html", "templates/"+current.Name+".html")
		if err != nil {
			return err
		}
		var content bytes.Buffer
		if err := layout.Execute(&content, map[string]any{"Name": current.Name, "Title": current.Title, "Navigation": navigationPages}); err != nil {
			return err
		}
		pattern := "GET " + current.Path
		if current.Path == "/" {
			pattern += "{$}"
		}
		mux.Handle(pattern, newFileHandler(".html", content.Bytes()))
	}
	return nil
}

func registerStaticFiles(mux *http.ServeMux) error {
	return fs.WalkDir(files, "static", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := files.ReadFile(name)
		mux.Handle("GET "+strings.TrimPrefix(name, "static"), newFileHandler(path.Ext(name), content))
		return err
	})
}

func newFileHandler(extension string, content []byte) http.HandlerFunc {
	entityTag := fmt.Sprintf(`"%.12x"`, sha256.Sum256(content))
	return func(w http.ResponseWriter, request *http.Request) {
		header := w.Header()
		header.Set("Content-Type", contentTypes[extension])
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		// Browsers revalidate each file, so an upgrade leaves no old module in their caches.
		header.Set("Cache-Control", "no-cache")
		header.Set("ETag", entityTag)
		http.ServeContent(w, request, "", time.Time{}, bytes.NewReader(content))
	}
}
