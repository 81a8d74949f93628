// Ignores flush, so that a picture that the real decoder holds is never drawn.

VideoDecoder.prototype.flush = async () => {};
