// Package docs_test checks that the manual, and every other Markdown file in the repository, hangs together.
package docs_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("..")

	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	keptAnchor  = regexp.MustCompile(`<a id="([\w-]+)"></a>`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	pageInCode  = regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.md`)
)

func TestLinksLeadSomewhere(t *testing.T) {
	for _, page := range files(t, ".", ".md") {
		for _, target := range links(t, page) {
			file, anchor, _ := strings.Cut(target, "#")
			if _, err := fs.Stat(repository, file); err != nil {
				t.Errorf("%s links to %s, which doesn't exist", page, file)
			} else if anchor != "" && !slices.Contains(anchors(t, file), anchor) {
				t.Errorf("%s links to %s, which has no such heading", page, target)
			}
		}
	}
}

func TestCodeNamesPagesThatExist(t *testing.T) {
	for _, file := range files(t, ".", ".go", ".py", ".java", ".toml", ".yml", ".yaml") {
		for _, page := range pageInCode.FindAllString(read(t, file), -1) {
			if _, err := fs.Stat(repository, page); err != nil {
				t.Errorf("%s names %s, which doesn't exist", file, page)
			}
		}
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	for _, folder := range []string{"docs", "journal"} {
		index := folder + "/README.md"
		listed := links(t, index)
		for _, page := range files(t, folder, ".md") {
			if page != index && !slices.Contains(listed, page) {
				t.Errorf("%s doesn't list %s", index, page)
			}
		}
	}
}

// files lists the files under root that have one of the extensions, leaving out what tools have made.
func files(t *testing.T, root string, extensions ...string) []string {
	t.Helper()
	var found []string
	err := fs.WalkDir(repository, root, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == root {
			return err
		}
		if entry.IsDir() && (entry.Name()[0] == '.' || name == "bin" || name == "dist" || entry.Name() == "target") {
			return fs.SkipDir
		}
		if slices.Contains(extensions, path.Ext(name)) {
			found = append(found, name)
		}
		return nil
	})
	if err != nil || len(found) == 0 {
		t.Fatalf("found no %v under %s: %v", extensions, root, err)
	}
	return found
}

// links gives the targets of a page's relative links, as paths from the repository's root, with their anchors.
func links(t *testing.T, page string) []string {
	t.Helper()
	prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(read(t, page), ""), "")
	var targets []string
	for _, match := range link.FindAllStringSubmatch(prose, -1) {
		target := match[1]
		switch {
		case strings.Contains(target, "://"):
		case target[0] == '#':
			targets = append(targets, page+target)
		default:
			targets = append(targets, path.Join(path.Dir(page), target))
		}
	}
	return targets
}

// anchors gives the anchors that GitHub makes of a page's headings, and those that the page keeps for sections that have moved.
func anchors(t *testing.T, page string) []string {
	t.Helper()
	var found []string
	for _, match := range heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(read(t, page), ""), -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(match[1]), "")
		found = append(found, strings.ReplaceAll(words, " ", "-"))
	}
	for _, match := range keptAnchor.FindAllStringSubmatch(read(t, page), -1) {
		found = append(found, match[1])
	}
	return found
}

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
