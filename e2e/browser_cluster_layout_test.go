package e2e

import (
	"github.com/chromedp/chromedp"
)

// largeStatusScript gives /cluster 40 more relays in the tree of "final", and a restart of each.
const largeStatusScript = `const { json } = Response.prototype;
	Response.prototype.json = async function addRelays() {
		const status = await json.call(this);
		const relay = status.nodes.find(({ id }) => id === 'relay-0');
		status.health.problems = [];
		for (let index = 1; index <= 40; index++) {
			const id = 'relay-' + index, parent = index <= 2 ? 'relay-0' : 'relay-' + (1 + index % 2);
			const matches = [{ match: 'final', parent, viewer_count: 2400 }];
			status.nodes.push({ ...relay, id, load: { ...relay.load, matches } });
			status.health.problems.push({ summary: 'Restarted ' + index + 's ago', nodes: [id] });
		}
		return status;
	}`

func checkClusterLayout(s *browserSite) {
	s.runBeforePages(largeStatusScript)
	s.openPage("/cluster")
	s.waitUntil("document.querySelectorAll('.tree .relay').length >= 40 && problems.children.length === 40")
	for _, width := range []int64{390, 1280} {
		s.runActions(chromedp.EmulateViewport(width, 720))
		s.waitUntil("innerWidth === %d && document.documentElement.scrollWidth <= innerWidth", width)
		s.waitUntil("[...report.querySelectorAll('.problems, .tree, .rows')]" +
			".every((box) => box.scrollHeight <= box.clientHeight && box.scrollWidth <= box.clientWidth)")
		s.waitUntilOnScreen("failover")
	}
	s.waitUntil("watching.offsetTop === failover.offsetTop")
}
