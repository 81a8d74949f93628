# More viewers per relay core
