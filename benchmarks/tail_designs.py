"""Independent-code model: explained fraction of the variance of codes beyond rank 256."""
import numpy as np, itertools
C=50000; rank=np.arange(256,C); f=(rank+3.)**-1.1; f*=20/f.sum(); R=22
def run(design,N,m,growth,lr,lam,whole,B,seed=0):
    g=np.random.default_rng(seed); w0=g.normal(size=len(f))*(g.random(len(f))<.3)*(rank/256)**growth; w0*=np.sqrt(.49/(f@w0**2))
    s2=25.; n=g.poisson(N*f); est=w0+g.normal(size=len(f))*np.sqrt(s2/np.maximum(n,1)); w=np.zeros(len(f))
    T=len(f)-whole; b=np.arange(T)%B; sg=g.choice([-1.,1],T); P=1/(f+lam)
    for r in range(R):
        k=g.poisson(m/N*n) if m<N else n
        grad=(k*(w-est)+np.sqrt(k*s2*(1-m/N))*g.normal(size=len(f)))/m; rate=lr/(1+((r+1)/12.5)**4)
        st=grad*P; t=grad[whole:]
        if design=="none": st[whole:]=0
        elif design=="table": st[whole:]=sg*(np.bincount(b,sg*t)/(np.bincount(b,f[whole:])+lam))[b]
        elif design=="sketch": sg=g.choice([-1.,1],T); st[whole:]=sg*(np.bincount(b,sg*t)/(np.bincount(b,f[whole:])+lam))[b]
        elif design=="stripes": st[whole:]*=(np.arange(T)//B==r%(-(-T//B)))
        w-=rate*st
    return 1-f@(w-w0)**2/(f@w0**2)
for growth in (0,.25):
  for N,m in ((5e5,5e4),(5e5,5e5),(5e6,3e5),(5e6,5e6)):
    out=[]
    for design,whole,B in (("exact",1,1),("none",2048,1),("none",8192,1),("table",4096,4096),("sketch",4096,4096),("stripes",4096,4096),("sketch",1,8192),("table",1,8192),("sketch",2048,2048),("sketch",8192,8192)):
        out.append("%s/%d+%d %.3f"%(design,whole,B,max(run(design,N,m,growth,lr,lam,whole,B) for lr in (.25,.5,1) for lam in (1e-4,3e-4,1e-3,3e-3,1e-2,3e-2))))
    print(growth,N,m,*out,sep=" | ",flush=True)
