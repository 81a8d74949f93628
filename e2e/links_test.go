package e2e

import (
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// markdownPage holds the link destinations and the heading anchors of one file.
type markdownPage struct {
	links, anchors []string
}

// omittedFromAnchor matches the characters of a heading that GitHub omits from its anchor.
var omittedFromAnchor = regexp.MustCompile(`[^\pL\pN _-]`)

func parseMarkdownPage(source []byte) (page markdownPage, err error) {
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	err = ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			page.links = append(page.links, string(node.Destination))
		case *ast.Image:
			page.links = append(page.links, string(node.Destination))
		case *ast.Heading:
			title := omittedFromAnchor.ReplaceAllString(strings.ToLower(string(node.Lines().Value(source))), "")
			page.anchors = append(page.anchors, strings.ReplaceAll(title, " ", "-"))
		}
		return ast.WalkContinue, nil
	})
	return page, err
}

var untrackedDirectories = []string{".git", "bin", "dist", "node_modules", "tuvalo-data", "vendor"}

func readMarkdownPages(t *testing.T, files fs.FS) map[string]markdownPage {
	pages := map[string]markdownPage{}
	testenv.RequireNoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(untrackedDirectories, name):
			return fs.SkipDir
		case path.Ext(name) == ".md":
			pages[name], err = parseMarkdownPage(testenv.Must(fs.ReadFile(files, name))(t))
		}
		return err
	}))
	return pages
}

// findBrokenLinks returns "PAGE: LINK" for each relative link whose file or heading does not exist.
func findBrokenLinks(t *testing.T, files fs.FS) (broken []string) {
	pages := readMarkdownPages(t, files)
	if len(pages["README.md"].links) == 0 {
		t.Fatal("README.md is missing or has no link")
	}
	for name, page := range pages {
		for _, link := range page.links {
			destination := testenv.Must(url.Parse(link))(t)
			if destination.IsAbs() {
				continue
			}
			target := name
			if destination.Path != "" {
				target = path.Join(path.Dir(name), destination.Path)
			}
			_, err := fs.Stat(files, target)
			if err != nil || destination.Fragment != "" && !slices.Contains(pages[target].anchors, destination.Fragment) {
				broken = append(broken, name+": "+link)
			}
		}
	}
	slices.Sort(broken)
	return broken
}

func requireValidLinks(t *testing.T, directory string) {
	t.Helper()
	for _, link := range findBrokenLinks(t, os.DirFS(directory)) {
		t.Errorf("broken link in %s", link)
	}
}

func TestMarkdownLinksResolve(t *testing.T) {
	requireValidLinks(t, "..")
}

func TestMarkdownLinksToMissingFilesAndHeadingsAreFound(t *testing.T) {
	broken := findBrokenLinks(t, fstest.MapFS{
		"README.md": {Data: []byte("# Top\n[a](docs/a.md#a-nodes---flag) [b](docs/a.md#comment) [c](docs) ![d](d.png)\n" +
			"[e](https://example.com/e.md) `[f](f.md)` [g](#top) [h](#bottom)")},
		"docs/a.md": {Data: []byte("## A node's `--flag`\n```sh\n# comment\n```\n[i](../README.md#top) [j](README.md)")},
	})
	expected := []string{
		"README.md: #bottom", "README.md: d.png", "README.md: docs/a.md#comment", "docs/a.md: README.md",
	}
	if !slices.Equal(broken, expected) {
		t.Errorf("the broken links are %q; expected %q", broken, expected)
	}
}

func TestMarkdownIndexesListEveryPage(t *testing.T) {
	files := os.DirFS("..")
	pages := readMarkdownPages(t, files)
	for index, pattern := range map[string]string{"README.md": "docs/*.md", "journal/README.md": "journal/*/*.md"} {
		for _, name := range testenv.Must(fs.Glob(files, pattern))(t) {
			if name != index && !slices.Contains(pages[index].links, strings.TrimPrefix(name, path.Dir(index)+"/")) {
				t.Errorf("%s has no link to %s", index, name)
			}
		}
	}
}
