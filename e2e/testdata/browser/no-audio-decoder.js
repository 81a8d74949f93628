// Makes a worker lack AudioDecoder.

delete self.AudioDecoder;
