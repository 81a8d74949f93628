// Publishes and measures vertical bars of given RGB colors.

const BAR_SIZE = 64;

Object.assign(window, {
  // The canvas gets its context after the start, as it may in a game that is still loading.
  async publishBars(coordinatorURL, options, colors) {
    const { CanvasPublisher } = await import(`${coordinatorURL}/publisher.js`);
    const canvas = new OffscreenCanvas(colors.length * BAR_SIZE, BAR_SIZE);
    const publisher = new CanvasPublisher(canvas, options);
    await publisher.start();
    const context = canvas.getContext('2d');
    window.publisher?.close();
    window.publisher = publisher;
    setInterval(() => {
      for (const [index, color] of colors.entries()) {
        context.fillStyle = `rgb(${color})`;
        context.fillRect(index * BAR_SIZE, 0, BAR_SIZE, BAR_SIZE);
      }
      publisher.captureFrame();
    }, 33);
  },

  readBars(count) {
    const context = window.player.shadowRoot.querySelector('canvas').getContext('2d');
    return Array.from({ length: count }, (_, index) => [...context.getImageData((index + 0.5) * BAR_SIZE, BAR_SIZE / 2, 1, 1).data.slice(0, 3)]);
  },
});
