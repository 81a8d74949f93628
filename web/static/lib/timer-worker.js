// Answers each message after the number of milliseconds in it. Browsers do not throttle a worker's timers.

addEventListener('message', ({ data: delayMs }) => setTimeout(() => postMessage(null), delayMs));
