package web

import (
	"encoding/json"
	"fmt"
	"path"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

const (
	playerPath = "static/player.js"
	// hostingPath is the module that knows where the code is served. Every bundle replaces it.
	hostingPath = "static/lib/hosting.js"
	// workletName is served as a file, because script-src governs worklets and rarely allows blobs.
	workletName = "capture-worklet.js"
)

// bundle describes a module or style sheet that is minified together with everything that it imports.
type bundle struct {
	entryPath string
	// rootURL is the root of the site, relative to the bundle's own URL.
	rootURL string
	// worker names the worker that the bundle starts, if any. Its source becomes a string in
	// the bundle, so it costs no request and is always of the same release.
	worker string
	// playerURL, if set, is imported instead of bundling the player.
	playerURL string
}

// build reads only embedded files, and returns the same bytes on every node.
func (b bundle) build() ([]byte, error) {
	result := esbuild.Build(esbuild.BuildOptions{
		EntryPoints:       []string{b.entryPath},
		AbsWorkingDir:     "/",
		Bundle:            true,
		Format:            esbuild.FormatESModule,
		Target:            esbuild.ES2022,
		Charset:           esbuild.CharsetUTF8,
		MinifyWhitespace:  true,
		MinifyIdentifiers: true,
		MinifySyntax:      true,
		Plugins: []esbuild.Plugin{{Name: "embedded", Setup: func(build esbuild.PluginBuild) {
			build.OnResolve(esbuild.OnResolveOptions{Filter: "."}, b.resolveImport)
			build.OnLoad(esbuild.OnLoadOptions{Filter: "."}, b.loadFile)
		}}},
	})
	if len(result.Errors) > 0 {
		messages := esbuild.FormatMessages(result.Errors, esbuild.FormatMessagesOptions{})
		return nil, fmt.Errorf("bundle %s: %s", b.entryPath, messages)
	}
	return result.OutputFiles[0].Contents, nil
}

func (b bundle) resolveImport(arguments esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
	name := path.Join(path.Dir(arguments.Importer), arguments.Path)
	if name == playerPath && b.playerURL != "" {
		return esbuild.OnResolveResult{Path: b.playerURL, External: true}, nil
	}
	return esbuild.OnResolveResult{Path: name, Namespace: "embedded"}, nil
}

func (b bundle) loadFile(arguments esbuild.OnLoadArgs) (esbuild.OnLoadResult, error) {
	content, err := files.ReadFile(arguments.Path)
	if arguments.Path == hostingPath {
		content, err = b.createHostingModule()
	}
	return esbuild.OnLoadResult{Contents: new(string(content)), Loader: esbuild.LoaderDefault}, err
}

func (b bundle) createHostingModule() (module []byte, err error) {
	var source []byte
	if b.worker != "" {
		source, err = bundle{entryPath: "static/lib/" + b.worker + "-worker.js"}.build()
	}
	literal, _ := json.Marshal(string(source)) // every string has an encoding
	return fmt.Appendf(nil, `export const DEFAULT_COORDINATORS = [new URL(%q, import.meta.url).href];
		export const getWorkerScript = () => %s;
		export const getWorkletScript = () => new URL(%q, import.meta.url);`, b.rootURL, literal, b.rootURL+workletName), err
}
