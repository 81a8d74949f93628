// Package web serves the browser player, the canvas publisher and the pages.
// docs/browser.md describes them.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"runtime/debug"
	"slices"
	"sync"
	"time"
)

//go:embed static templates
var files embed.FS

// contentSecurityPolicy takes the hashes of a page's script and style sheet, and allows no other inline or
// third-party code. WebSockets may go to any host, because nodes join the cluster after a page has loaded.
const contentSecurityPolicy = "default-src 'none'; script-src 'self' %s; style-src %s; worker-src blob:; " +
	"img-src data:; connect-src 'self' http: https: ws: wss:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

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

// getSite builds the site once per process. A node that nobody asks for a page never pays for it.
var getSite = sync.OnceValue(func() http.Handler {
	mux, err := buildSite()
	if err != nil {
		panic(fmt.Sprintf("web: embedded files are invalid: %v", err))
	}
	// esbuild holds each build for 250 ms. An idle node would then keep 20 MiB of garbage for minutes.
	time.AfterFunc(time.Second, debug.FreeOSMemory)
	return mux
})

// Handler serves the pages, player.js and publisher.js. It bundles them from the embedded
// sources at the first request. No response depends on the request's query or credentials.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) { getSite().ServeHTTP(w, request) })
}

func buildSite() (*http.ServeMux, error) {
	player, playerErr := bundle{entryPath: playerPath, rootURL: "./", worker: "player"}.build()
	pagePlayer, pagePlayerErr := bundle{entryPath: playerPath, rootURL: "../../", worker: "player"}.build()
	publisher, publisherErr := bundle{entryPath: "static/publisher.js", rootURL: "./", worker: "timer"}.build()
	worklet, workletErr := bundle{entryPath: "static/lib/" + workletName}.build()
	style, styleErr := bundle{entryPath: "static/pages/style.css"}.build()
	icon, iconErr := files.ReadFile("static/icon.svg")
	if err := errors.Join(playerErr, pagePlayerErr, publisherErr, workletErr, styleErr, iconErr); err != nil {
		return nil, err
	}
	mux, playerResource := http.NewServeMux(), newResource(scriptType, pagePlayer)
	mux.Handle("GET /player.js", newResource(scriptType, player))
	mux.Handle("GET /publisher.js", newResource(scriptType, publisher))
	mux.Handle("GET /"+workletName, newResource(scriptType, worklet))
	mux.Handle("GET /assets/{hash}/player.js", playerResource)
	layout := pageLayout{style: style, icon: icon, playerURL: "./assets/" + playerResource.hash + "/player.js"}
	for _, current := range slices.Concat(navigationPages, matchPages) {
		document, err := layout.renderPage(current)
		if err != nil {
			return nil, err
		}
		pattern := "GET " + current.Path
		if current.Path == "/" {
			pattern += "{$}"
		}
		mux.Handle(pattern, document)
	}
	return mux, nil
}

// pageLayout holds what all pages share.
type pageLayout struct {
	style, icon []byte
	playerURL   string
}

// renderPage puts everything but the player into the document. A second request beside the player's would
// wait three round trips for its own connection, and the document's bytes open the congestion window for
// the player. journal/decisions/page-bundles.md has the measurements.
func (l pageLayout) renderPage(current page) (*resource, error) {
	script, scriptErr := bundle{
		entryPath: "static/pages/" + current.Name + ".js", rootURL: "./", worker: "timer", playerURL: l.playerURL,
	}.build()
	layout, layoutErr := template.ParseFS(files, "templates/layout.html", "templates/"+current.Name+".html")
	if err := errors.Join(scriptErr, layoutErr); err != nil {
		return nil, err
	}
	var content bytes.Buffer
	err := layout.Execute(&content, map[string]any{
		"Name": current.Name, "Title": current.Title, "Navigation": navigationPages,
		"Script": template.JS(script), "Style": template.CSS(l.style),
		"Icon": template.URL("data:image/svg+xml;base64," + base64.StdEncoding.EncodeToString(l.icon)),
	})
	document := newResource(documentType, content.Bytes())
	document.policy = fmt.Sprintf(contentSecurityPolicy, formatHashSource(script), formatHashSource(l.style))
	return document, err
}

// formatHashSource returns the Content-Security-Policy source that allows an inline element with content.
func formatHashSource(content []byte) string {
	hash := sha256.Sum256(content)
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}
