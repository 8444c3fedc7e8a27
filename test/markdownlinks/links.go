// Package markdownlinks finds the relative links of Markdown files whose file or heading does not exist.
package markdownlinks

import (
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"strings"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

// omittedFromAnchor matches the characters that GitHub removes from a heading to make its anchor.
var omittedFromAnchor = regexp.MustCompile(`[^\pL\pN_ -]`)

type page struct {
	path         string
	destinations []string
	anchors      map[string]bool
}

// FindDeadLinks returns "FILE: DESTINATION" for each dead link of the Markdown files in root. It skips hidden
// directories, excludedDirectory, and links that have a scheme.
func FindDeadLinks(root fs.FS, excludedDirectory string) ([]string, error) {
	var pages []*page
	anchorsByPath := map[string]map[string]bool{}
	err := fs.WalkDir(root, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (filePath == excludedDirectory || filePath != "." && strings.HasPrefix(entry.Name(), ".")):
			return fs.SkipDir
		case entry.IsDir() || path.Ext(filePath) != ".md":
			return nil
		}
		parsed, err := parsePage(root, filePath)
		if err != nil {
			return err
		}
		pages, anchorsByPath[filePath] = append(pages, parsed), parsed.anchors
		return nil
	})
	if err != nil {
		return nil, err
	}
	var deadLinks []string
	for _, current := range pages {
		for _, destination := range current.destinations {
			if !hasTarget(root, anchorsByPath, current.path, destination) {
				deadLinks = append(deadLinks, current.path+": "+destination)
			}
		}
	}
	return deadLinks, nil
}

func hasTarget(root fs.FS, anchorsByPath map[string]map[string]bool, pagePath, destination string) bool {
	link, err := url.Parse(destination)
	if err != nil || link.IsAbs() {
		return err == nil
	}
	targetPath := pagePath
	if link.Path != "" {
		targetPath = path.Join(path.Dir(pagePath), link.Path)
	}
	if link.Fragment != "" {
		return anchorsByPath[targetPath][link.Fragment]
	}
	_, err = fs.Stat(root, targetPath)
	return err == nil
}

func parsePage(root fs.FS, filePath string) (*page, error) {
	source, err := fs.ReadFile(root, filePath)
	if err != nil {
		return nil, err
	}
	parsed := &page{path: filePath, anchors: map[string]bool{}}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	return parsed, ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			parsed.destinations = append(parsed.destinations, string(node.Destination))
		case *ast.Image:
			parsed.destinations = append(parsed.destinations, string(node.Destination))
		case *ast.Heading:
			parsed.addAnchor(getPlainText(node, source))
		}
		return ast.WalkContinue, nil
	})
}

// addAnchor numbers repeated headings from -1, as GitHub does.
func (p *page) addAnchor(heading string) {
	base := strings.ReplaceAll(omittedFromAnchor.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	anchor := base
	for number := 1; p.anchors[anchor]; number++ {
		anchor = fmt.Sprintf("%s-%d", base, number)
	}
	p.anchors[anchor] = true
}

func getPlainText(node ast.Node, source []byte) string {
	if leaf, isText := node.(*ast.Text); isText {
		return string(leaf.Value(source))
	}
	var joined strings.Builder
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		joined.WriteString(getPlainText(child, source))
	}
	return joined.String()
}
